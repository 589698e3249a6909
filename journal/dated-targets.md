# When a target ends

**The problem.** A replica that has been told of a depot's backlog keeps it as a *target*, and is not `current` until it holds those writes. The depot may since have lost them, so some evidence must end the target.
[The roster's design](roster.md) took any later edition of the depot's entry for that evidence. About one random run in 400 then said `current` with half a backlog.

| seed, on `353a4e9b` | cause |
|---|---|
| 839532930206 | The target's date came in a message after the handshake. The link broke between the two, so the target had date 0, and any entry ended it. |
| 839532930575, `--revocations` 553668762410 | A wiped depot made a new edition without restarting: once to open its roll call, and once on meeting another depot. The edition reached the train ahead of the writes. |
| `--revocations` 553668762432 | Not about dates. The 4.5 s of grace for an empty depot's first map ran from the end of the handshake, which came 585 ms after the map. |
| 839532930109 | Not about targets either: see the last section. |

The first guess for the second row was the move to another depot, which all its traces showed. That only ended the link, and so let the target lapse.

The common root is that an edition says "this depot *may* have lost writes", and travels by another way than the map that says *which*. Five provisions tried to keep the two in step: targets before listings, a map before a depot's listing, that map made due at once,
listings held back while a target had lapsed, and a special lag for undated targets. Each had holes, since editions also come from trains, and a relay need not hold or await the new map at all.

**The rule now.** Every map carries its sender's edition as a date. A target ends once the replica is known to *hold* a later-dated map of the same depot. Depots pass such dates on (`Met`) behind their own map, and the receiver believes them once it holds that map.
That is a statement about the receiver's own disk, so it is true in whatever order messages come. The five provisions are deleted, and the roster may now be sent at any time.

| option | why it lost |
|---|---|
| Put the date in the handshake, and nothing else. | It fixes one seed of three. |
| Let only an edition of another *run* end a target. | It fixes all three seeds, but a real restart has the same race. |
| Let a later-dated target from a relay replace the earlier one. | A relay names only what it lacks itself, so the receiver forgets what the relay holds and it does not. This hole was in the old code, and was found by reading. Targets are now kept for each holder *and date*. |
| Ask the holder with a nonce, as a roll call does. | It needs no dates, and is exact. But each train that a dead depot leaves behind floods a question over 3,540 links. |

**Cost.** A map is six bytes longer. `Met` goes only to a depot that does not hear the holder itself, so a full mesh sends none, and only to a train that says that it waits for another depot.

**Dates that go back.** A depot on an old disk, with its clock behind, dates its maps before its earlier run's. So the receiver never dates a target before the edition that it knew when it sent its own map.
The previous release sends no dates, so the receiver's wall clock stands in. Those targets also name the depot's run, and no date of the same run ends them: a train whose clock was an hour behind forgot its backlog at the next depot.

The opposite fault showed in `--revocations` seed 777000134 of `27fbeaf9`. Every depot had lost the edition that dated a train's target, and the holder's clock was 11 hours behind, so no later date ever came.
A replica whose target has lasted 10 s, with its holder in reach, now has a depot put that date in the roster. The holder then dates its maps after it. That ends nothing by itself, so a thief gains nothing by it.

With a wrong clock *and* a lost entry, the depot's new run is dated before its old one. If the receiver has never heard of the old one's last edition, no message orders the two runs, and the old date used to end the new target.
So a date now ends a target only while its holder is in reach, since all that it holds then comes as a target anyway. An operator's `accept-loss` counts in any case.
The price is a delay: if a depot loses writes, returns, and leaves again, a replica that missed its return waits for it. A dead run can seem to be in reach for 10 s, so [a date must also come from a run that outlived the announcement](wrong-answers.md#dates-that-go-back).

## Backlogs that grow

A depot told other depots of a new target at once, but of its growth only one target at a time, twice a second. A *round* number made growth on a new link urgent, for one hop only, so the third depot of a chain heard late, or never if the backlog was met first.
Rounds are gone. A depot now sends each growth at once, or ahead of its next heartbeat if the link is full, and sends an urgent map if it has met a target that it never told. A target changes only when it really grows, so two depots do not echo it.
By calculation the pacing saved little: a holder's maps fall due once a second, and a stalled hub of 59 spokes sends about 1 MB/s of targets beside 16 MB/s of writes.

`BacklogDatesTest` has the cases. Six of its seven fail on `353a4e9b`, and the seventh is the opposite fault.

## Two copies of a depot beside the previous release

A depot's report has one sighting for each name, so it leads to only one of two copies. That copy took the other for an ended run, and the other's trains for gone. A depot of the previous release passes on no roll call, and is taken to answer only for trains that are reported as linked, so the call never ended.
Another run of a depot now counts as live if it was confirmed within 10 s, and at least 20 s after a live run of that depot was first seen. A copy refreshes its report while any depot is restoring. The first version helped only the other copy, and kept a copy live for ever. Fresh seeds showed a third depot stuck in the same way. Refreshing always was tried first, and failed the test that a fleet at rest sends no reports.

## Snapshots that parcels starve

In `--damage` seed 774000715 of `607a0c63`, a depot with `--uplink` of 50 kB/s sent no chunk to its train for 67 s, until the writes stopped. Eight peers were waiting for snapshots, so each got every new write as a parcel. Parcels draw on the rate but never wait for it, and took it all.
Snapshots now get a tenth of the rate in any case. Making parcels wait was the alternative, but a snapshot cannot end before its parcels have crossed, and parcels are the only second copy of their writes.

## One snapshot after another

`--damage` 563389156902 has a chain whose middle depot has a log of 3 kB. The depot behind it took four snapshots in 18 s, for 1,049, 98, 33 and 179 writes, each time because the only source's log had dropped writes made during the last one.
That is no fault of the protocol. Those writes must be kept somewhere while a snapshot crosses, and the operator has capped that room. Letting leases overrun the cap would let one slow train fill a depot's disk. It stays a limit.

Plain seed 776000218 of `bc74b172` shows the same with a log of 20 kB, which the simulator does not excuse. That check was left as it is.

## What else fresh seeds found

| fault | cause | test |
|---|---|---|
| A train stopped restoring without its own writes. | It was rolled back while joining, so it kept its disk id, and held no roll call. | `BacklogDatesTest` |
| 646,645 roster messages in a minute. | Two copies of a joining disk shared an id, and outbid each other's stage. The second outbidding now draws a new id. | `WaysOutTest` |
| Roll calls stalled after `accept-loss`. | Each replica dropped reissued parcels every 5 s, at its own moment, and a peer handed them back. | `WaysOutTest` |
| A train said that no write was unsent while it had the only copies. | A parked write reached the log a moment before the loop counted it as written. | `UnsentBlindWritesTest` |
| A train with a marked backlog waited for ever at a depot of the previous release. | It asked that depot only about targets. | `FullDiskBacklogTest` |

Each cell below is the failures among 1,000 fresh seeds, of any cause. None was a `current` that lacked a backlog, apart from one that the audit had wrong.

| commit | plain | `--revocations` | `--damage` | `--reverts` |
|---|---|---|---|---|
| `1220cdff` | 3 | 1 | 6 | |
| `bf9025e1` | 4 | 0 | 4 | |
| `40501522` | 1 | 0 | 4 | 2 |
| `1c2eb04d` | | 3 | 1 | 5 of the first 650 |

In eight of the last row's nine, all replicas hold the same writes, but not all that a reverted machine saved. The row before has no such failure.
