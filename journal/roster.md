# The roster, targets and roll calls

**The problem.** "What am I waiting for?" was answered in 22 files. A replica on an empty disk guessed from addresses and timers that nobody had more: it waited for every listed address (C39), for uploads that happened to be under way,
and 2.5 s or 6 s a link for news. It still denied writes that an absent train held (W22) or that a depot unknown to its peers held (W24). Merely replacing a depot could stall the fleet: a passing train's one write became a claim
that only that train could meet, trains stayed at the empty depot, and if its name sorted first it became the root of the tree and sent snapshots to everybody. [The earlier design](known-gaps.md) is in the history up to release 0.3.0.

**The design** is in [the protocol](../docs/protocol.md#heartbeats-and-the-state). It came as a set of rules with an abstract model, which had no retirement, newcomers, clones, thieves or old releases. This page has what changed on the way to code.

## Choices

| question | chosen | what lost, and why |
|---|---|---|
| Where does an answer's map go? | Nowhere. An answer is 17 bytes, and is passed on behind the sender's own map. A replica takes it once it holds that map. | In the contact's roster entry, as the model had it. With 10,000 writers a map is about 120 KB, so 2,400 answers are 288 MB, copied over 3,540 links. A map also names writes that its contact may then lose, so answers would have to be withdrawn. An answer that is held stays true. |
| How do rosters meet? | 256 bucket hashes, then changes by a local revision. A difference in one of 2,400 names costs about ten entries. | A cursor for each peer: it is useless when a train changes depot. Whole copies: 200 KB for each of 700 returning trains. |
| Who lists a depot's contacts? | Each train lists its depots, and a depot lists nobody. | The depot's entry would have thousands of names, and change with each. |
| One entry for a name, or one for each disk? | One for each disk, until a later disk is restored. | Last writer wins: a new disk that joins beyond a partition overwrites the contacts that its roll call needs. |
| What ends a target whose holder has lost the writes? | Any later edition of the holder's entry. A depot makes one at each start. | Only a new disk id, as first designed. A disk that is rolled back and never proves old keeps its id, and third parties would wait for ever. |
| How is a retirement ordered? | By the same sequence as editions, which is at least the wall time. | A counter that members overrule. It was built first, and failed four scripted cases: a retirement made in one partition cancelled a backlog that the depot gave later in another (W44, W45). |
| Does a finished roll call make a disk level? | No. | Yes, as first designed. A backup's roster is stale, and a lone depot with no contacts in it would serve that backup at once. Every case that needed the rule is covered by taking a train's map. |
| Does `--new-fleet` make a depot level at once? | Only when every depot's entry says that it has heard from its peers, and none is level. | At once: a flag left in a unit then founds a second fleet beside a damaged depot. `OnlyCopyTest` showed that. |
| Are targets sent between all depots? | Not to a depot that hears the holder itself. Trains get a lag at once, and the map after a second. | Always: a restart among 60 depots sends 59 maps to each of 59 peers, and marks all as behind for a moment. |
| Are lags gone? | No. They remain for heartbeats that are queued behind data, where no map can be named, and as the cheap signal to trains. | |
| Where is it saved? | With the rest of the metadata, which restore, backup and quarantine already carry. A depot saves changes within a tick, and a train within five seconds. | A file of its own, with its own handling of a full disk. By calculation 2,400 entries add 200 to 300 KB to each save. |

## Wrong guesses that the simulator found

- **A lapsed target can simply be dropped.** The holder announces its writes again, but a relay that already holds them passes nothing on, and the replica behind it was `current` for the 4.5 s of grace with half a backlog. The map of the depot that brought the new edition now takes the target's place.
- **Changes to the roster can be paced.** They can, but not past the map that vouches. A wiped train at a wiped depot got the map first, found its name unknown, and answered with nothing. The roster is now flushed before that map.
- **Holding a lag's witness is enough under version 6.** Five of 500 seeds with mixed versions said no. Any lag on a stream now counts, as it did before.
- **A linked holder speaks for itself.** A thief that posed as a depot under a train's name kept its target alive through the real train's link.
- **An empty depot's map holds nobody up.** Its clients write from its start. On real processes with 300 ms links, those 22 writes made a healthy depot `catching-up` for 1.6 s. The first map of a depot that is not level now has the grace of live writes, if it seems to add no more than a live stream would.
- **A contact's latest generation is the disk to ask.** A train can know of a depot's disk that died before any other depot heard of it. The latest edition decides.
- **An answer can carry all its sender's parked writes.** When wipes have destroyed a parcel's needs, it stays parked at every depot, and blocked every answer that they passed on. Only a replica's own answers wait for them now.
- **Any neighbour that is out of reach can be dropped.** An independent check wiped a train whose listed neighbour it had met again only in a tunnel. A listed neighbour now stays a contact. A caller that never sends an entry, as a thief need not, is no contact at all.
- **Any level depot will do for a wiped train.** W4's script came back: the train's depot had stopped before the train greeted its other one, and so named too few contacts. A train that lists more depots than it is known to have met now also needs a depot that is not cut off.

## What it cannot do

- A name or contact that no reachable member has recorded is not asked. Waiting for unanswered addresses caught some of those cases, at the price of C39, and that is given up.
- An answer that waits for its writes is kept in memory. If the only replica that has it restarts, the contact must link again.
- A stolen train can answer for another train, and can add 256 made-up trains on each link, which a wiped depot then waits for until they are retired. Entries and answers are not signed.
- A fleet with members of release 0.3.0 is as it was under that release, or a little weaker: `PreviousMembers` answers for those who are in reach, by the view of the fleet and a wait of 2.5 s. An old train is asked only while it is linked.
- A contact that holds a parcel whose needs are destroyed holds up a roll call until `accept-loss` frees that parcel.
- Clones share a name, and so one target. Each outbids the other once in a run, or they would hold roll calls for ever.
