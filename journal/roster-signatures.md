# Signing the roster, and whom a roll call asks

**The problems.** [The roster](roster.md) left three things open.

1. A stolen train could end another replica's restore early. Reading found six ways: answer for a member, pass a real answer on behind a smaller map, take a member's disk id as its own, drop a contact from a member's entry, close the call in the caller's entry, and, at a restoring depot, retire anybody.
2. A wiped replica asked only the contacts that the fleet had recorded, so it answered 404 for writes on a member that it first met out of reach (W22, W24).
3. No roster had had more than a few dozen members.

## Who may say what

| option | why it lost |
|---|---|
| No signatures: a train is believed only about itself. | This was the first choice, and was designed but not built. Three kinds of replica have only trains to hear from: a train that lists no depot, those that must hear from such a train, and a fleet's only depot after it loses its disk. They would have to meet every contact face to face. |
| No signatures, with second-hand news in a slot of its own that can only add waits. | If that slot merges by union, a coach's contacts grow for ever, and every engine that it ever had waits for it. If the latest wins, a thief erases it. |
| Sign only what trains without a depot say. | The only depot still needs the second mechanism. |
| **Sign every entry, retirement and answer.** | Chosen. There is one rule: a depot may speak for anybody, and a train for itself. It makes an entry 750 bytes, of which 585 are the signature and its certificate. |

- **Almost nothing is verified.** A depot's link is trusted, and so is a train's word about itself. Only what a train carries for another, and what would change the roster, is checked.
- **An answer is signed with its map.** A train passes it on unchanged, and only if it is from or for a train without a depot. A depot still vouches for many answers behind its own map, so depots store no map for each answer.
- **An entry that does not verify becomes a stand-in.** Dropping it would be unsafe, because honest trains carry unsigned entries: those of 0.3.0 members, and those from before a change of authority. A stand-in ranks below every real entry and is asked in every roll call that could concern it, so it can only add waits.
- A thief can still *withhold* the roster from a fleet's only depot, if it is the first to link. That looks like an honest train with an old copy. The depot now takes news of its own name from any train, so it holds its roll call as soon as an honest one links.
- A signature covers the fields that this release knows. A later release that adds a field to an entry must wait for a feature level, or older carriers would turn its entries into stand-ins.

One wrong guess: stand-ins first lost their certificate's label, so that a thief could not pass a member off as revoked. Seed 1431 then waited for a revoked thief that only a neighbour had met. The label is now kept unless two trains disagree on it.

## Whom to ask

A meeting cannot be recorded while both sides are cut off, but the settings that allow it can be recorded beforehand. An entry now has the addresses that its member dials, and who last answered at each. `Reach` says whether two members may have met.

| option | result |
|---|---|
| Ask recorded contacts only. | As before: wrong after any first meeting out of reach. |
| Give a neighbour nothing until a depot has recorded the pair. | Two trains in a tunnel would not see each other's writes, and `wait_for=peer` would fail there. A write that is now late would be lost with the disk. |
| **Ask all whom the recorded settings could have reached.** | Chosen. A train without neighbours still asks only its depots. One with `--neighbour auto` asks every such train, so in a large fleet the operator must retire its name first, as the runbook says. |
| Ask the whole fleet. | It is the least code, and also covers settings that change while a member is cut off. But every restore from a backup, every moved folder and every new disk would then wait for the last parked train. |

Trains that find each other on the local network no longer list each other as contacts. The roster therefore changes only with settings, disks and depots' restarts, which is what makes signed entries affordable.

A listed address that has never answered is waited for again. [W24](bugs/W24-replaced-depot-takes-the-word-of-an-offline-fellow.md) has the argument, and all that is left.

A 0.3.0 train cannot hear of a call, so the upgraded depot that it links with answers for it, once that depot holds all that the train announced after the call. A follower sends its depot a map only on a new link, so the depot resets that link once.

## A second reading of four late changes

| change | verdict | test |
|---|---|---|
| 4d749c88, a dead disk that seems the latest | Right. A call's id is fresh, so a final answer comes from a disk that was alive and restored after the call began. A disk that later proves old takes a higher generation, and the answer no longer counts. | `RollCallTest.aTrainDoesNotWaitForADepotsDeadDisk…` fails without it. |
| 265284c4, an answer given for a name | Needed, but the answers that it accepts were wrong. A depot answered for any member that was linked beyond an old depot, even one that had lost its own disk and whose contact was away. It also answered for members that could answer for themselves, and while it was behind their depot. All three are fixed. | `RollCallInAnUpgradeTest`: `aWipedTrainIsRestoredThough…`, and `aWipedDepotBeyondOne…`, which fails without the first fix. |
| 5140681d, rounds of targets | Its code has been replaced by dated maps, which have tests of their own. | |
| 263833ca, signing for old parcels | Right, by reading. The depot signs only ticks that its log holds, so nothing parked gets its signature. | It has one: `SignedRelayTest.aTrainCarriesTheParcels…`. |

`RollCallAudit` now excuses only the writes that a fault made some replica forget, and no longer the rest of the run. It checked 156 roll calls in 500 plain seeds, 62 in 300 with damage, and 121 in 200 with revocations. Before, it checked something in 19 of 300 plain seeds and 3 of 150 with damage.

## Size

[RosterCost](roster-signatures/RosterCost.java) measured 400 members with real certificates, in CPU time on a busy machine, with a cold JIT. The other columns are multiples of that.

| | 400, measured | 2,400 | 10,000 |
|---|---|---|---|
| bytes | 0.3 MB | 1.8 MB | 7.5 MB |
| taking it from a depot | 88 ms | 0.5 s | 2.2 s |
| verifying it from a train | 561 ms | 3.4 s | 14 s |
| one review of a call that asks all | 0.7 ms | 4 ms | 17 ms |

`LargeRosterTest` runs a few replicas with 2,400 and 19,000 members in their roster. These would have broken:

- One message had the whole roster, and a message may have 8 MB. It now goes in parts of 32 names, which also lets the loop do other work while it verifies.
- The metadata is saved every five seconds under load, which would have been 30 GB a day on each train. The roster now has a file of its own, and the metadata has only the changes since, which are at most 16 names. Listings merge in any order, so the two files need not be saved together.
- A wiped replica went through the whole roster for each part that arrived.
- The roster remembered which link had brought each name, and so kept closed sessions in memory.

Still wasteful: in a full mesh each depot hears each change from every other. That is 44 KB for one change among 60 depots, and about 100 MB for a wiped depot. Sparing a depot that hears the source itself was designed, and dropped, because a source that restarts or has a clone could then leave a depot without an entry for good.

`simulate --view-cost 2340` ran 2,400 replicas without certificates. Starting them all at once cost each depot 175 MB of listings, sent and received, and signed entries would be several times that. None crossed in the next 30 s, in which 700 trains lost their signal. The run needed about 20 GB and was stopped after 35 minutes, before the trains' return and the roll call.

## A history that failed

`check-history --seed 7 --seconds 50 --tls --with dead-peer,depot-disk,many-disks --without power,full,trap --mostly wipe` wiped all three depots within 17 s, and three trains, which destroyed some writes. Seed 4 had passed.

The roll calls waited for parked parcels whose needs were gone, and the check's operator ran `accept-loss` 18 times. After each round hundreds of writes were parked again, and two trains were still `restoring` after 139 s. The oracle also reported twelve broken promises about data. All the examples that it printed came after the first `accept-loss`, and those that were read concern writes that were given up or given new tags. Whether the oracle or the product is wrong in each was not settled.

Answers are now sent again when any write that they named is given up, which may end the trains' wait. The history was not run again.

## What was not moved

**The metadata stays out of the outbox's root.** Moving it would delete `MemoRoom`. But when both copies of the outbox are lost, `OutboxRebuild` reads from the metadata which writes were confirmed, and the replica keeps its disk id, roster and targets. In one file they would be lost together, and each such fault would need a roll call. The root is also written twice, with two syncs, ahead of the next commit, and the metadata has log positions, which must go when the log is set aside.

**The view of the fleet still records retirements.** A 0.3.0 depot learns of them only from those reports, and a 0.3.0 folder has them only there. That copy can go with link version 6.
