# The wider faults

`bin/tideline simulate --wider` adds one of eight kinds of fault to each seed, and the seed's remainder by eight names the kind. Models ran these sweeps and read the traces. [The other failing seeds](failing-seeds.md) have their own page.

## The failing share

Each cell gives the failed runs and all runs. The sweeps began at the seeds 3400000000, 3410000000 and 3420000000. The last two ran just before their commits were rebased, so a seed may unfold differently on the commit named.

| kind | bdba4b5a | a84b2fc4 | 4a476015 |
|---|---|---|---|
| 0, damage anywhere | 0 of 117 | 0 of 313 | 0 of 325 |
| 1, damaged outboxes | 0 of 118 | 0 of 313 | 0 of 324 |
| 2, lost outboxes | 2 of 118 | not run | 5 of 324 |
| 3, reverts among neighbours | not run | 2 of 313 | 2 of 324 |
| 4, copies amid revocations | 1 of 117 | 1 of 313 | 0 of 324 |
| 5, small disks | 1 of 116 | 0 of 313 | 4 of 324 |
| 6, distant flapping links | not run | not run | 0 of 324 |
| 7, backups under load | 1 of 117 | 0 of 313 | 0 of 324 |

Other sweeps used a changed `RandomRun`, with at most three depots and three trains, and a fault every 0.5 to 2 seconds. It found N342 first, and it alone found N343. With it, backups under load failed 10 of 306 runs before N340 was fixed, and none of 1,557 afterwards.

Three runs of an earlier sweep had shown a write without its causes. Their seeds were not recorded, and none of these runs showed it again, so **that failure is not explained**. One guess is N340: in one run here, the simulated operator ran `accept-loss` while a train still held the missing writes unsigned, and that command frees parcels from their needs.

Later sweeps did not show it either: 400 runs on 7f750409, 400 on 3b3b4bff and 900 on e394f1b9. If that guess is right, it cannot return, because the command now [frees nothing until it has every possible holder's writes](hearing-every-holder.md). Six of those 1,700 runs failed in other ways. Two were false alarms about a fleet at rest, one missed the minute under load, one looks like N341, and the last two are at the end of this page.

## Causes

| seed | commit | cause | state |
|---|---|---|---|
| 3400000815, 3400000386 | bdba4b5a | A backup or a lost outbox left a train without its signed maps ([N340](bugs/N340-restored-train-cannot-prove-its-writes.md)). | fixed |
| 3410001460 | a84b2fc4 | A replica on a very early image stopped waiting for its own writes ([N342](bugs/N342-early-image-forgets-its-own-writes.md)). | fixed |
| none | | A later map shrank the target for own writes ([N343](bugs/N343-later-map-shrinks-the-target-for-own-writes.md)). | fixed |
| none | | An only depot on a new disk filled it with parcels ([N201](bugs/N201-replaced-only-depot-fills-its-disk-with-parcels.md)). | fixed |
| none | | A reverted train forgot that it must replace its store ([N205](bugs/N205-lost-outbox-makes-a-reverted-train-keep-its-store.md)). | fixed |
| 3400000469 | bdba4b5a | Two empty depots had no room for a snapshot's parcels ([N344](bugs/N344-empty-depot-has-no-room-for-a-snapshots-parcels.md)). | open, but fixed for an only depot |
| 3420000186, 3420001690, 3420001762, 3420002026, 3420002426 | 4a476015 | Writes were unsigned after lost outboxes. Each fleet converged once its trains were trusted, so these look like [N341](bugs/N341-signatures-are-lost-with-the-outbox.md). | open |
| 3420000235 | 4a476015 | A reverted train linked during a commit, missed its fork, and lost a write ([N470](bugs/N470-fork-during-a-handshake-is-missed.md)). | fixed |
| 3420002203 | 4a476015, before its rebase | A neighbour linked during a fork's repair, and never got the first set ([N471](bugs/N471-late-neighbour-lacks-the-first-branch.md)). | fixed |

## Not traced to a cause

These have no scripted test yet.

| seed | commit | what happens |
|---|---|---|
| 3420001085, 3420001725 | 4a476015 | A replica with a disk of 150 or 300 kB never logs its backlog. Messages may have a megabyte in these seeds, so the next one probably does not fit, as in N110. |
| 3420001381 | 4a476015 | A wiped depot and a wiped train, both on small disks, never finish their snapshots. The train throws its snapshot away for lack of room. |
| 3420002197 | 4a476015 | No depot is level, and a train's snapshot never refills one. It looks like N344. |
| 393915171589, 393915171637 | e394f1b9 | A replica on a small disk keeps finding it full, and never logs its backlog. Messages may have a megabyte in both, as in the first row. |
| 3400000644 | bdba4b5a | A cloned train has parked one write behind a lost one. It counts that write as unsent, and its depot never gets it. |
