# How a scoped train uploads, and why its map is no copy

## The problem

A scoped train's log accounts for every tick, but its slices have only the scope's rows. So its map, the *cover*, says what it has seen and not what it stores. Everywhere else a map means both. If one caller takes a cover for a copy, a depot truncates the only copy of a write, or a wiped depot calls itself restored from a twentieth of the data.

The first design of scopes sent every commit as a parcel. Each parcel names its needs, which are a map of the whole fleet: 2.7 KB and 219 µs at 2,400 writers, against 164 bytes and 3 µs in a stream. That collapsed the fleet of 2,400.

## What we built

The train uploads by the ordinary stream. The writes that its slices cover count towards the oldest map that it can serve, and the unchanged verdict does the rest. A depot that holds them gets a delta, and each later slice comes from that depot, so the stream never meets a slice that its reader lacks. Any other depot hears `below-cutoff` and takes parcels.

| question | choice | what lost, and why |
|---|---|---|
| Where is that map kept? | In each segment's head, cumulatively. A start reads only the heads and the open segment. Full replicas' heads do not change. | The position of the last slice takes eight bytes, but the map at that position has the train's own unsent writes, so no depot could ever cover it. |
| How is a cover kept from counting? | The train announces the empty map, so a forgotten caller is safe. Whatever confirms, truncates or reclaims takes `Copies`, which are empty for a scoped peer. | The empty map alone is not enough. A request and the handshake's common heads both carry the cover. |
| Does salvage give slices back? | No. Depots have those writes, and the scope may have changed since. | Taking them back saves a little traffic, and would put lost writes back into a cover. |
| How often do parcels go? | Once a second, after the backlog. In `ScopedUploadTest`, a minute of 20 commits a second takes at most 65 offers, against 1,145 without the pace. | Full trains send one for each round trip. We left that alone, since they need parcels only during a transfer. |
| Who says `stranded`? | The depot, when for 20 s it would have taken a snapshot from a full train. | The first design let the train judge from its depot's heartbeats. A train cannot tell two depots that are parted from two others from a fleet that has lost writes, and it would have told operators to wipe a sound train. The depot already knows whether every other depot is in reach and has delivered. |

In a healthy fleet with TLS and 80 commits a second, a link carries no parcel and at most two signed maps a second.

## Wrong guesses

- **"It admits no other writer's parcel."** That was the design's rule, and we built it. A train is given others' parcels with a snapshot. In one random run an operator freed ten of them on the train, while the depots had reissued the same writes. They could then be neither admitted nor dropped, and every roll call waited for them for ever. Admitting a whole parcel is as safe as logging a whole block from a cut-off depot, so the train now admits all that it can apply. The exception is a blind `keep` write outside its scope, whose removals it cannot work out.
- **That exception was too wide at first.** A blind parcel that only the train has freed can be admitted nowhere else. Two runs in about 1,500 with damage stayed `restoring` for that.
- **"The API keeps blind `keep` writes outside the scope from being made."** Those two runs had such writes, though their clients asked only for `latest`. While a stamp from far ahead is held, a damaged replica saves `latest` as `keep`. A depot then removed values that the train had never seen. Outside the scope such a write now stays `latest`, with the time of day.
- **"`accept-loss` need only stop waiting for a stranded train's map."** It also waits for each linked peer's stream to reach the position in its heartbeats, which a stranded train's never does.
- **"A train that says `stranded` has handed over its parcels."** It had when it first said so, but its clients went on writing, and one run in 1,500 emptied its folder too soon. The status now has a second entry for as long as the depot lacks a parcel.
- **"A plain `accept-loss` frees its parked writes."** The simulated operator always forces, and so hid that. If the train's own earlier write is lost too, the later ones need new tags, which a depot gives another writer's only when forced. A check of the manual's steps on real processes found it.
- **A record outside the scope is not a missing record.** The search for forks holds each own write against its record. It found every outside write missing, and the repair of a real fork dropped them as replaced. Such a record now counts as unreadable, so nothing is concluded from it and the write is copied whole.

## The simulator

`simulate --scopes` gives about two trains in three a scope, from none of the clients' records to all. A fleet with one depot also gets a full train, since it could not converge without a second copy.

| invariant | where it is checked |
|---|---|
| A scoped train's records equal a full replica's at its cover, and it has none from outside. | `StorageAudit` holds each slice's rows against the ledger, and `MemoryStore` each install. |
| No slice or snapshot leaves a train. | `WireTap`, and `Parcel` refuses a sparse block. |
| Every log is in causal order. | `MemoryStore`, for the covered writes as well as the rows. |
| No cover confirms a write, and no slice covers an unsettled one. | The ledger counts no scoped log as a disk that a write has reached. |
| A healthy fleet parks nothing, and sends no map for a commit. | `ScopedUploadTest`. |
| No record outside the scope shows a fork. | A scoped train may report one only if it was reverted or cloned. |

Most early failures were the audits' own. They counted a scoped train's settled parcels as copies, though it drops them without asking again and never offers them. So a write seemed to vanish with no fault, or the operator did not know that a train was stranded. A settled write now counts as destroyed once every full replica has lost it.

The planted faults in `lab/planted/scope-*` were each caught, counting from seed 1:

| fault | seed | what was said |
|---|---|---|
| The log offers what slices cover. | 2 | the log offers writes that only a slice covers |
| A slice covers unsettled writes. | 2 | a slice covers unsettled writes |
| A probe reads outside the scope. | 2, with damage | it takes its writes for a fork |
| A scoped train restores a depot. | 1 | it vouches for an empty disk |
| A slice's acknowledgement confirms. | 14 | no peer has these writes |
| A crash makes a parcel of a slice. | 18 | a parcel has a sparse block |
| A request's cover confirms. | 75 | no peer has these writes |

An eighth, in which the train starts a snapshot for its depot, was not caught in 400 s. By our reading it does no harm, since the pool never gives a snapshot of ranges to a peer that wants more.

### Fresh seeds

These ran on several commits, after the audits had been corrected.

| options beside `--scopes` | seeds | failed | causes |
|---|---|---|---|
| none | 2,700 | 2 | a folder emptied too soon (fixed), and the open case below |
| `--damage` | 4,000 | 2 | a freed blind parcel, and a folder emptied too soon (both fixed) |
| `--revocations` | 2,500 | 1 | the open case below |
| `--store` | 150 | 0 | |

So CI runs only 88 fixed seeds with scopes. Fresh ones join it once 10,000 in a row have passed.

## Giving lost writes back

Two cases were open after the first sweeps. Both need depots that have lost their disks.

### A train was called stranded though its parcels would do

`--scopes --seed 103479465996` on 4e555bda, `--scopes --revocations --seed 291064069285` on 560e7e90 and `--scopes --store --seed 190941850998` on 6125b97f had one cause. We printed every outbox at the end of each run. The depots had parked the train's writes in parcels that another carrier had made, and such a parcel needs all that was in its carrier's log. In two runs some of that was lost. In the third, two copies of one train had logged the same writes in different orders. The train's own parcels needed less, but a depot takes only one parcel of a write. A full train gets round that by its stream.

| option | verdict |
|---|---|
| The depot takes all of a stranded train's parcels once more. | An earlier patch did so. It cured one seed of the two that were tried, and we never found why not the other. It acted only once the train had been called stranded. Each new link would also have added a whole outbox to the depot's. |
| It asks for them as soon as it has no other hope, and keeps only those that it can admit (`SecondParcels`). | Built. With only this change, each of the three seeds passes on its own commit, and the scripted train never says `stranded`. A train that is really stranded sends its outbox once more on each link, and the depot stores none of it. |
| Keep the least needs of all the parcels that are offered. | Not built. An offer would have to name needs, which cost 2.7 KB each. |

### A train's own settled writes were lost

A scoped train drops a parcel once two depots have its writes, though its log has them whole for `--log-retention`. If both depots then lost them, the manual's export missed those outside the scope.

When a depot calls it stranded, the train now takes back its word that anything beyond that depot's map is settled, and makes parcels of its own blocks from the log (`OwnWritesReturn`). This is the code that rebuilds a lost outbox. The train says `stranded` only afterwards, so the manual's steps stay safe. If its own writes were all that was lost, the depot admits them and no operator is needed. Otherwise they are parked, and `accept-loss` frees them.

- Other writers' whole blocks are not given back. They may lack signatures, and the train would then never be told that its folder may go.
- The train waits for the depot's word. It could see for itself that its depot lacks settled writes, but that is also so after every move between depots.
- The pass reads the log from the depot's map on, and holds up the train's commits meanwhile. We have not timed it.

`StrandedTrainTest` has a test for each case, and each fails without its fix.

## Changes of scope in random runs

Half of the scoped runs now restart trains with other ranges at random. The simulator has its own copy of the server's two steps, and runs the shipped `WiderScope` and `restrictTo`. It found [N822](bugs/N822-transfer-outlives-a-change-of-scope.md) in its first 32 seeds.

The simulated clients had asked for `latest` outside the scope whenever a train was restoring, so no run had met the refusal of a blind `keep` write, or a `keep` write on a new disk. They now send `keep`, and ask for `latest` only after a refusal, which must come from a restoring train.

With these changes, 1 of 1,000 fresh seeds with `--scopes` failed, by a mistake of the audit, and none of 500 with `--damage` too. A run of 100 with `--store` was stopped after about 30, all clean. On f7b9dd67, none of 700 with `--revocations` and none of 60 with `--files` failed, and 1 of 1,000 with `--damage` did ([N823](bugs/N823-stranded-train-stops-saying-so.md)). That is far from the 10,000 that we want, so scoped seeds are still not among CI's fresh ones. Sweeps of other work at the same time had three scoped seeds [stay `restoring`](failing-seeds.md#open) beside a copied or rolled-back disk, which plain seeds do too.

## What is left

- A stranded train cannot give back its own writes once they have left its log, or if it got them in a slice.
- A damaged train that was also reverted cannot find its second set of writes outside its scope.
- Random runs never give a full train a scope, or take a train's scope away. The audits take it as fixed whether a replica counts as a copy. Nor do they have the API's refusals of ranges that are being fetched. `ScopeChangeTest` has both.
