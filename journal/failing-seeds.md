# Random seeds that fail

## The last sweeps

[The seeds that ran on the fixes since 0.5.0](fixes-since-0.5.0.md#seeds-that-failed) have their own page. These are the fresh seeds that models ran from df9984c0 on, with the number that failed in brackets.

| commit | plain | `--revocations` | `--damage` | `--counters` | `--files` | `--scopes` | `--scopes --damage` | other |
|---|---|---|---|---|---|---|---|---|
| df9984c0 |  |  | 300 |  |  | 300 |  |  |
| fb390885 | 300 (1) |  |  | 300 |  |  |  |  |
| 1efa20bc |  |  |  |  | 300 |  |  |  |
| 85d5dc75 |  | 300 |  |  |  | 300 |  |  |
| 6203a951 | 300 (1) |  | 300 | 300 |  |  |  |  |
| 7dc2560c |  | 300 |  |  | 300 |  |  |  |
| 5a46fa09 |  |  |  |  |  | 300 |  |  |
| 8acf7ddd | 300 |  | 300 |  |  |  |  |  |
| 8191414a |  |  |  | 300 |  |  |  |  |
| 15c9cae6 |  |  |  |  | 300 |  |  |  |
| 474cf408 |  | 300 |  |  |  |  |  |  |
| 6d7c789a |  |  | 300 |  |  | 300 |  |  |
| ad2f814a | 300 (1) |  |  |  |  |  |  |  |
| 697aee12 |  |  |  | 300 |  |  |  |  |
| 6b99c6d1 |  |  |  |  | 300 (1) |  |  |  |
| 9c356eef |  | 300 |  |  |  |  |  |  |
| 7952737a |  |  | 300 |  |  | 300 |  |  |
| 891c6f4e | 300 |  |  |  |  |  |  |  |
| 21093ec0 |  |  |  | 300 |  |  |  |  |
| 88c175d7 | 4,000 (1) |  | 1,000 | 1,000 |  | 3,000 (1) | 1,000 (1) |  |
| c194340f | 8,200 (2) |  | 1,000 |  | 1,000 (2) | 7,900 (4) |  |  |
| changes before their merge | 2,200 |  | 400 |  |  | 2,400 | 1,800 (2) | 60 |
| all | 15,900 (6) | 1,200 | 3,900 | 2,500 | 2,200 (3) | 14,800 (5) | 2,800 (3) | 60 |

The other seeds were 60 with `--store`. c194340f has the code of release 0.5.0. No kind ran 10,000 seeds on it.

| seed | options | cause | fixed |
|---|---|---|---|
| 569027631322 | | A roll call waited for a forgotten disk ([N850](bugs/N850-roll-call-waits-for-a-forgotten-disk.md)). | yes |
| 356751516782 | `--scopes --damage` | A write was shown without its causes after `accept-loss` ([N853](bugs/N853-second-parcels-are-asked-for-only-once.md)). | yes |
| 746701659181, 842324155275, 620111662905 | | A train on one of [the narrowest links](#the-narrowest-links) missed the minute under load. | no |
| 942860230678 | `--scopes` | The same. | no |
| 632658035117 | `--files` | Seven snapshots in a row outlasted the minute. | no |
| 645188386239 | `--files` | Ten depots behind one, with uplinks of 50 kB/s and reads of 100 bytes, missed the minute under load and converged afterwards. We read only its last state. | no |
| 645188385882 | `--files` | The only depot kept a file of 57 bytes that no record refers to. Its one train had an unsent file that had rotted. We suspect that this holds reclaiming up, and did not confirm it. No data was lost. | no |
| 414300872991 | `--scopes` | **A false `current`** among 13 depots, from heartbeats that had queued ([N856](bugs/N856-current-without-a-restarted-depots-write.md)). It is mended. | no |
| 58623767974 | | A reverted depot stays `restoring`, perhaps by the mend of [N855](bugs/N855-image-of-a-roll-call-ends-the-wait-for-own-writes.md). | no |
| 414300872645, 414300874745, 290515105609 | `--scopes` | A slice had a row outside the scope. The audit allows that in [stored ranges](stored-ranges.md), but did not recognise them once the train had trimmed them, as a trace of the third seed showed. It now allows just the rows that it saw a depot send in such a block. | no |
| 609390178595 | | A restoring train was still taking its backlog after a minute under load, and converged afterwards. We read only its last state. | no |
| 733825646412 | `--scopes` | One train was empty and had no link when the audit looked. It looks like the next seed, which we did not confirm. | no |
| 356751516599 | `--scopes --damage` | The audit was mistaken. | no |
| 585107194445 | `--scopes --damage` | The audit was probably mistaken about a slice that had been cut. | no |

Two of CI's fixed seeds failed as well, by [N854](bugs/N854-joined-parcel-puts-a-clock-before-its-parent.md) and [N855](bugs/N855-image-of-a-roll-call-ends-the-wait-for-own-writes.md). Both bugs were in df9984c0 already, and none of the fresh seeds met them. Any change to the protocol makes the fixed seeds unfold differently, so run them after the last such change. No kind has had 10,000 fresh seeds on the final code.

CI draws 120 fresh seeds: 50 plain, 20 with `--revocations`, 30 with `--damage` and 20 with `--scopes`. At the rates above, one of them fails in about one run of 35. That rests on a handful of failures, and could be out by a factor of two.

## Earlier sweeps

A failure is a real bug each time, in the system or in the simulator, so do not rerun it away. Replay it with `bin/tideline simulate --seeds 1` and its options, on the commit named, because any change to the protocol changes how a seed unfolds. For the same reason a seed that passes after a fix proves little, and each cause has a scripted test.

On d8a37b6d about one seed in 370 failed. From 7becd0a9 on, under the stricter audits, 11 of 70,000 failed. Models ran the sweeps and read the traces.

During the work on release 0.5.0, a running sweep of 23 commits failed 7 of 9,000 seeds. One was N94. The other six had three causes, all new with [far links](far-links.md) or with trains that move back to their first depot, and all since fixed. Then 3,000 seeds passed on aa419aa1, and 3,000 more on faa4f3f0. Each of those batches had 1,500 plain seeds, 600 with `--revocations` and 900 with `--damage`.

While scopes, files and counters were added, the running sweep failed 3 of 12,300 seeds, and a run of CI failed one more. Three of the four were older than that work, and are fixed. Then 3,000 seeds passed on 2f94b811. None of those has scoped trains, files or counters. [Fleets with scoped trains](scoped-uploads.md) had sweeps of their own.

A later set of sweeps, from 42294490 to a4e13ddc, failed 6 of 4,100 seeds. They were 3 of 1,500 with `--counters`, 1 of 1,500 with `--scopes`, 1 of 600 with `--damage` and 1 of 500 with `--files`. Two were wrong answers, which are fixed, and one was an audit's mistake. The other three are below. On f7b9dd67, 1 of 1,760 scoped seeds then failed, and just before it none of 400 with `--damage`.

From 315e1275 on, with no change to `sync` between the batches, 1 of 3,000 plain seeds failed, and 1 of 1,400 with `--scopes`. All 300 with `--counters` passed, and all 300 with `--files`. Changes to `sync` were gathered on a branch after as few as 400 seeds each, and these sweeps tested them together, because separate sweeps of 3,000 had run the machine out of memory.

## Open

| commit | options | what happens |
|---|---|---|
| 88c175d7 | `--scopes --damage --seed 585107194445` | A train's log has a slice with two rows of a record just beside its scope. A split slice may have those, but this one is not marked as split. By reading, a train that holds part of such a slice packs the rest again without the mark, which only the audit and the decoder use. We did not confirm that. No answer was checked after that moment. |
| 88c175d7 | `--seed 620111662905` | A restored train is `current` only 73 s after healing, under load. It waits for a snapshot among other trains, and its delta then takes 32 s, at one small message each 100 ms. See [the narrowest links](#the-narrowest-links). |
| 88c175d7 | `--scopes --seed 942860230678` | A restored train's snapshot takes 32 s under load, and its delta 40 s more, at one small message each 120 ms. See [the narrowest links](#the-narrowest-links). |
| 6b99c6d1 | `--files --seed 632658035117` | Replicas still differ a minute after healing. Three depots of a chain of four have lost their logs, and what is left is at its two ends: in the first depot, and in a train of the last. Three snapshots go down the chain, one comes from the train, and three go back, one after another on links with 100 ms of latency. Each takes 4 to 14 s with its wait, and the seventh is under way at the deadline. |
| ad2f814a | `--seed 842324155275` | A train's single delta from a neighbour lasts 67 s under load, at one small message each 120 ms, with parcels on the same link. See [the narrowest links](#the-narrowest-links). |
| df9984c0 | `--scopes --damage --seed 356751516599` | The audit is mistaken. A late `accept-loss` lets a scoped train finish its change of scope, for which it starts again with an empty store. The audit takes that moment for replicas that differ after the minute. We did not correct it, since CI draws no fresh seeds of this kind. |
| 6203a951 | `--seed 746701659181` | A train's single delta lasts 72 s under load. With a socket window of 256 bytes and 100 ms of latency, its link takes one message of a few writes each 120 ms, or about 4 kB/s, which is little more than the clients write. See [the narrowest links](#the-narrowest-links). |
| 6125b97f | `--seed 691387439685` | A train that lacks 499 writes is `current` only 65 s after healing. The seed's links have a socket window of 256 bytes and 100 ms of latency, and its depot reads 100 bytes at a time. The train gets a block of about 550 bytes each 130 ms while clients go on writing, and spends over 20 s in its depot's queue. It looks elsewhere meanwhile, but the other depot has only a snapshot. As in 296627714291 below, we found no fault in the product, and left the seed's limits as they are. |
| f7b9dd67 | `--scopes --damage --seed 908095572642` | A stranded train stops saying so once its writes have been reissued ([N823](bugs/N823-stranded-train-stops-saying-so.md)). |
| a4e13ddc | `--files --seed 964144001833` | Two restored trains miss the minute under load, and converge afterwards. Each needs a snapshot from a depot that keeps 10 s or 3,000 bytes of log, and reads 100 bytes at a time. The slower one follows a neighbour for 20 s, queues for 7 s, and takes 9 s over its snapshot, by when the log has moved on and the transfer must fetch what has changed. That is what the story calls an interruption, so it is [N94](bugs/N94-small-log-causes-one-snapshot-after-another.md)'s pattern, and files play no part in it. We did not find why the neighbour brought so little. |
| a commit that was not kept | `--scopes` 707605688448 and 825297120957 | Replicas stay `restoring` beside two copies of a depot. They were not traced. |
| d8a37b6d | `--damage --seed 730000001488` | A small log causes one snapshot after another ([N94](bugs/N94-small-log-causes-one-snapshot-after-another.md)). |
| 7f750409 | `--revocations --seed 939028398287` | The same. The hub of five depots keeps 3,000 bytes of log and sends 50 kB/s. It gives each of three fellows two or more snapshots in a row, and each install makes that fellow's trains need another. |
| 7e6941a9 | `--seed 28269119586` | It looks the same, and the depot's log is as small. It was not traced. |
| 84803675 | `--damage --seed 478289290391` | Not all say `current` after healing. It looks like N203, which was not confirmed. |
| dee485f8 | `--seed 296627714291` | A train is `current` only 71 s after healing. It queues for 32 s, because its depot's 50 kB/s are in use. A socket window of 256 bytes, 100 ms of latency and reads of 100 bytes then allow it one block each 100 ms. We found no fault in the product, and left the seed's limits as they are. |
| before 8c4efa05, on a commit that was not kept | `--revocations --seed 208716785368` | A reverted train's roll call stays open in a mixed fleet. It looks like N440, which was not confirmed. |
| 2f05fb32 | one of 400 with `--revocations`, from 955271056104 | The failure was not recorded. All 400 passed when they were run again on that commit. |
| 7becd0a9 | `--damage --seed 917236562790` | A train denies writes that it once held, because one of two live copies of its neighbour answered its roll call for the other ([N632](bugs/N632-one-copy-of-a-train-answers-for-the-other.md)). |
| 7becd0a9 | `--damage --seed 123570102203` | A train's snapshot, with reads of 100 bytes on a shared 50 kB/s, ends 61 s after healing. It was begun again once, and we did not find why. |
| 7becd0a9 | `--seed 737134026480` | The fleet misses the minute under load, and converges afterwards. It was not traced. |
| 7becd0a9 | `--damage --seed 120326816771` | A depot installs a snapshot, and six trains of a yard then take theirs one after another, 7 s apart. Each stays the others' fetcher for the 6 s in which it puts its snapshot off, probably while it looks for a delta at other depots. The clone plays no part. Two scripts did not reproduce that wait, so a change to `FetcherFitness` that makes such a train give way was not kept. |

Most of the seeds above from before 7f750409 were replayed on that commit: all but 730000001488, 296627714291 and the one that was not recorded. They pass there, which proves nothing, since they unfold differently.

### The narrowest links

One seed in six has a socket window of 256 bytes and 100 ms of latency. Its links then carry about as much as its clients write, and now and then a train misses the minute under load, though promise 4 is made only for links with enough bandwidth. We weighed an excuse for a train whose link was full all the while. It would have covered four of the six seeds that we traced, at most, since the other two trains waited in a queue behind such links. An excuse for all such seeds would hide any bug that wastes bytes. So the check is unchanged, and these seeds fail.

## Causes in the product

| seed | commit | cause |
|---|---|---|
| `--scopes` 8 | c00c38e7 | A joined parcel put a clock before its parent ([N854](bugs/N854-joined-parcel-puts-a-clock-before-its-parent.md)). |
| `--files` 21 | c00c38e7 | A depot that was rolled back into a roll call stopped waiting for its own writes ([N855](bugs/N855-image-of-a-roll-call-ends-the-wait-for-own-writes.md)). |
| `--scopes --damage` 356751516782 | df9984c0 | A write was shown without its causes after `accept-loss`, because a depot had asked only once for a scoped train's parcels ([N853](bugs/N853-second-parcels-are-asked-for-only-once.md)). |
| 569027631322 | df9984c0 | A train's roll call waited for a depot's dead disk ([N850](bugs/N850-roll-call-waits-for-a-forgotten-disk.md)). `--scopes` 707605688650 and 954645070126 on 501eec97 ended in the same way. |
| `--damage` 245121453911 | a4e13ddc | `accept-loss` was undone at once beside a copy of the depot ([N851](bugs/N851-accept-loss-is-undone-beside-a-copy.md)). |
| `--counters` 629633337502 and 964824514882 | 2f94b811, 42294490 | A probe took two writes of a fork for one, and a counter lacked increments ([N820](bugs/N820-probe-takes-two-writes-of-a-fork-for-one.md)). |
| `--counters` 964824514839 | 42294490 | A cancelled increment looked like a fork, and a deleted element came back ([N821](bugs/N821-cancelled-increment-looks-like-a-fork.md)). |
| `--scopes` 103479465996, `--scopes --revocations` 291064069285, `--scopes --store` 190941850998 | 4e555bda, 560e7e90, 6125b97f | A train was [called stranded though its parcels would do](scoped-uploads.md#a-train-was-called-stranded-though-its-parcels-would-do). |
| `--revocations` 25 | 28be1c66 | In a chain of five depots, the request of `accept-loss` reached the last one through a yard of trains before it came down the chain. That depot's answer then went back through trains, whose word a depot does not take, and each later round ran the same race. A train that a neighbour has asked now gives the depots 2 s of lead. `PossibleHoldersTest.aDepotIsHeardThoughNeighbouringTrains…` failed before. We weighed a second gathering for each depot that a train had asked first, which needs no timing, but also needs a new field in both messages. With the lead, depots that are over 2 s slower than the yard still lose a round. |
| 917525522367 | f1ddb28c, aee9440a | A depot said `current` without overdue writes. A second machine of their holder's name had ended the target, so only the link's deadlines still held them, and those stopped counting when the holder became a straggler. What is overdue at that moment is now awaited. Our first fix also counted the handshake of a depot that was a straggler already, and let a flapping depot hold everybody up. `StragglersTest.aStragglersOverdueWritesAreAwaited…` fails in the same way without the fix. |
| 453897116768 | 88d1fb71 | Five wiped depots each waited 20 s before they [believed a train](believing-trains.md). |
| 810040364924, `--revocations` 261 | d8a37b6d | Replicas differed because each `accept-loss` copied the same parked writes again ([N4](bugs/N4-reissued-writes-are-copied-again.md)). The cloned depot in the first was a wrong lead. |
| 839532930109, `--damage` 440040241302 | d8a37b6d | A roll call beside two copies of a depot never ended ([N81](bugs/N81-roll-call-beside-two-copies-of-a-depot-never-ends.md)). |
| `--damage` 985861833989 | a5873f37 | `accept-loss` gave up writes that were on their way to another depot ([N540](bugs/N540-accept-loss-gives-up-writes-beyond-its-links.md)). We had called that a lost write, but they do arrive later. |
| `--damage` 780935548226 | 85136255 | The same cause, and no lost write. The depot replaced 137 parked writes by copies, while their originals were two links away. With N540's fix, and its new flag left off the wire, the seed has the same history up to the command, and passes. |
| `--damage` 712792770260 | 7becd0a9 | `accept-loss` gave up writes in a distant depot's `salvage/` ([N630](bugs/N630-accept-loss-gives-up-writes-in-salvage.md)). |
| 954645070184 | 501eec97 | Beside a depot of version 6, a wait for own writes ended with a neighbour's link ([N631](bugs/N631-wait-for-own-writes-ends-with-a-neighbours-link.md)). |
| 881918846909, 201737832959 | 689e44a3 | Roll calls waited for a thief's made-up name. A fix of [W24](bugs/W24-replaced-depot-takes-the-word-of-an-offline-fellow.md) caused that, and was undone. |
| `--damage` 548313950462 | 9fdf3145 | Eight commands at once each copied the same writes ([N541](bugs/N541-simultaneous-accept-loss-commands-copy-the-same-writes.md)). |
| 710000002664 | d8a37b6d | A write waited for a second after a restart ([N89](bugs/N89-write-waits-a-second-after-a-refill.md)). |
| `--damage` 388497623113 | a32b9f68 | A blind write was not counted as unsent ([N83](bugs/N83-blind-write-is-not-counted-as-unsent.md)). |
| `--revocations` 1100000499 | dad90c6d | A reverted train lost a write ([N82](bugs/N82-later-clock-hides-reused-tags.md)). |
| `--damage` 574512626858 | dad90c6d | An answer to a roll call was not repeated ([N88](bugs/N88-answer-to-a-roll-call-is-not-repeated.md)). |
| `--damage` 340981718240 | c6d189cb | A verdict counted a write too many ([N92](bugs/N92-verdict-counts-a-write-that-the-depot-holds.md)). |
| 1400001090 | 563350ff | Replicas differed while all said `current`, because a reverted train kept its store ([N93](bugs/N93-later-write-keeps-a-reverted-train-from-its-new-store.md)). |
| 1400000254 | 563350ff | A write was shown without its cause. Since c6d189cb `accept-loss` waits for a fetch, and it then also freed healthy writes that had been parked meanwhile. |
| `--revocations` 1400001076 | 563350ff | A depot said `current` too early. Its hub had stopped reporting a queue, and sent the grown target up to half a second later. |
| `--damage` 598808481138 | 6b4d3448 | An answer to a roll call named a dead disk ([N96](bugs/N96-answer-for-a-distant-depot-names-a-dead-disk.md)). |
| `--revocations` 977146452308 | 4250662c | The scrub raised an alarm while a fork was being found ([N97](bugs/N97-scrub-raises-an-alarm-while-a-fork-is-being-found.md)). |
| `--damage` 618145681906 and 128206097771 | f3137286 | Writes that a train had freed lacked signatures ([N90](bugs/N90-loss-accepted-at-a-train-does-not-reach-its-depot.md)). |
| `--damage` 281757709267 and 281757709313 | dee485f8 | The same. |
| 1200000168 | 1d3daa5f, before its rebase | `accept-loss` let a forgery in ([N91](bugs/N91-accept-loss-lets-a-linked-thiefs-forgery-in.md)). |
| `--damage` 632713266986 | 827f8de2 | Two clones gave one tag to different copies ([N220](bugs/N220-two-disks-of-one-name-give-one-tag-to-different-copies.md)). |
| 195227422351 | dee485f8 | A wiped depot refused a snapshot of a train's own writes ([N22](bugs/N22-unsent-writes-in-an-old-backup-never-leave-the-restored-train.md)). |
| `--damage` 2000000251 and 2100000654 | dee485f8 | Trains heard that a neighbour's writes were settled before they had a signed map of them, and the only depot was then wiped ([N146](bugs/N146-train-behind-a-depotless-neighbour-never-converges.md)). |
| `--revocations` 676681822717 | 2f288284 | The same. |
| `--revocations` 676681822505 | 2f288284 | Parked parcels waited for each other ([N222](bugs/N222-parked-parcels-wait-for-each-other.md)). |
| 962671882323 | e58f0c25 | It ends in the same way, with commands that free nothing. Its parcels were not inspected. |
| `--damage` 297219925436 | 6251f03d | A train had heard that a neighbour's writes were settled, and had no signed map of their clocks ([N145](bugs/N145-short-stay-leaves-a-train-unable-to-serve-neighbours.md)). |
| 2210000515 | 176d65db, before its rebase | A signed map was never saved ([N223](bugs/N223-signed-map-that-meets-a-full-disk-is-never-saved.md)). |
| `--damage` 927101499915 | f98f34d0 | `accept-loss` did not wait for a stream ([N224](bugs/N224-accept-loss-does-not-wait-for-a-lagging-stream.md)). |
| `--revocations` 865142281339 | 47f3085c | Under version 6, a relayed lag ended before its writes arrived ([N480](bugs/N480-relayed-lag-ends-before-its-writes-arrive.md)). |
| `--revocations` 821611878534 | 84803675 | A dead run's backlog was awaited from the run that lived ([N301](bugs/N301-lost-backlog-is-awaited-from-a-later-run.md)). |
| `--revocations` 281251 | 9b6d962d, before its rebase | The same. Its trace also showed what that mend had left ([N311](bugs/N311-late-news-of-dead-runs-is-joined-to-the-living-one.md)). |
| 27000076 | aecb717a, before its rebase | A slow handshake ended a newer target ([N310](bugs/N310-slow-handshake-ends-a-newer-target.md)). |
| `--revocations` 654261292654 | 1a226a79 | The same. With the mend, the link to the holder comes up in the millisecond at which the seed had failed. |
| `--damage` 869730119078 | b4621c9a | Under version 6, a snapshot ended a lag ([N312](bugs/N312-snapshot-ends-a-lag-under-version-6.md)). |
| 544117155174 | 8b4dea73 | The same, by its trace. |
| `--damage` 491043929450 | bdba4b5a | A start took a parcel whose fsync had failed for durable ([N320](bugs/N320-parcel-whose-fsync-failed-is-confirmed.md)). |
| `--damage` 473834639651 | 1a226a79, bdba4b5a | Writes that a stream skipped stayed unsent ([N321](bugs/N321-own-writes-that-a-stream-skips-stay-unsent.md)). `--damage` 477272072896 on 45474706 looked the same, and was not traced. |
| `--revocations` 409550386584 | 13a74e00 | N94's mend did nothing beside other depots ([N322](bugs/N322-lease-cannot-overrun-beside-other-depots.md)). `--damage` 60215066686 looked the same, and was not traced. |
| 15965529877 and 349481320041 | bdba4b5a | The same pattern of snapshots. `--revocations` 28765713825 on 40a1834e ended in the same way. |
| `--revocations` 968463665752 | bdba4b5a | `accept-loss` freed a parcel that had just overtaken its needs ([N323](bugs/N323-accept-loss-frees-a-parcel-that-has-just-overtaken-its-needs.md)). |
| 715489305711 | 9fdf3145 | The same. |
| 715143100783 | a5873f37 | Version 6 let a depot off a run that lived ([N324](bugs/N324-previous-release-lets-a-depot-off-a-living-run.md)). |
| 16454657054 | 4a476015 | A target lapsed while its write was being applied ([N325](bugs/N325-target-lapses-while-its-writes-are-being-applied.md)). |
| `--damage` 578068508091 and 359703632290 | d3559f2c | Nobody answered a train's roll call for a depot beyond version 6 ([N440](bugs/N440-nobody-answers-for-a-distant-depot-that-a-train-asks.md)). |
| 383861077875 | 7f750409 | `accept-loss` never freed a circle of parcels, some of which needed a later clock of their own writer. The search for the earliest write ended at one that could not follow on, and gave up (`CircularNeedsTest.andThoseThatWait…`). |
| `--damage` 687449318247 | before 3b3b4bff | `accept-loss` on a copy of a depot never heard the trains of the original (`LossBesideACloneTest`). |
| 988429026084 | d71df9ee | Two machines ran as the root, each with a tree. The links between the trees counted as far, because both roots had one name, so a roll call never crossed. aa419aa1 fixed it. |
| 288145366291 | 0821ee23 | A wait for own writes ended when their depot restarted ([N520](bugs/N520-wait-for-own-writes-ends-when-their-depot-restarts.md)). |

Most other failures were a replica that said `current` too early. The bug files on targets have those causes.

N84 to N87 and N95 came from running the scripted tests of the unreleased work, which ends at f4bca686, on this code. Its further cases of `ForksTest` also failed. They belong to [L17](bugs/L17-reverted-machine-reuses-tags.md), and its repair of forks was not taken.

## Causes in the simulator

| seed | commit | what was wrong | test |
|---|---|---|---|
| 685781989508, `--counters` 964824514487 | ead1b084, 42294490 | The only sound depot was cloned. Each copy found the other's writes, so no sound replica was left, and the run demanded recovery without an operator. The failure model promises none for two machines under one name. The operator now runs the one command that the status names, which excuses no write. Both seeds pass with only that changed. 361562434389 on 7becd0a9 looked the same. | `ClonedFounderTest` |
| `--scopes` 998404978778 | f6634d6d | The audit said "stranded by no fault" a second after `accept-loss --force`, when the depot had dropped 15 originals and had yet to admit their copies. It now counts a copy that can be admitted. The seed passes with only that changed, and a planted loss of the copy is still caught. | `ReissuedStrandingTest` |
| `--scopes` 552634119055 | before a4e13ddc | A fleet's only depot sent a scoped train its settled writes whole, and the audit took the train's log for their only copy when it was cut. The seed passes with only that changed. | none |
| `--damage` 531917469380, `--revocations` 446809772987 | aee9440a | `accept-loss` on a train freed writes that the depots had parked too. A depot then needs `--trust`, as its status says. The operator knew that step, but was never asked while replicas differed, and took it only for writes that were still lost. It now finishes such a command at once, and gains no time by it. We first took both seeds for lost signatures (N341). | `OperatorTest` |
| `--scopes` 995494354706 | 718a41ef | The audit called a scoped train's write lost without a fault. The story shows that all three depots and then the train were wiped. We take it for [the audit's mistake](scoped-uploads.md) of counting that train's settled parcel as a copy, but did not replay it with only that change. | none |
| `--damage` 730000000414 | d8a37b6d | Writes that a late `accept-loss` freed had no time to spread. They now have a minute, and all other writes keep their deadline. | `ConvergenceTest` |
| `--revocations` 720000000273 | d8a37b6d | A revert destroyed the only copy of a parked write. Replicas then seemed to differ while all said `current`. | `RevertTest` |
| `--damage` 730000000771 | d8a37b6d | The ledger took two clones' equal copies for a fork. | `LedgerTest` |
| `--damage` 730000002045 | d8a37b6d | The audit of the outbox went by its size. It missed new parcels, and also a drop that growth hid. | `OutboxAuditTest` |
| `--damage` 730000001404 | d8a37b6d | The seed depended on the size of the heap ([N80](bugs/N80-seed-depends-on-the-size-of-the-heap.md)). | `ReplayTest` |
| `--damage` 278104096788 | f3137286 | A write that was given up, and came back, had to be readable as soon as it was logged. | `OutboxAuditTest` |
| `--damage` 52 | f3137286 | It never ended. N4 was the first guess, and was only half of it: under load the operator chose the first replica with any parked write, and never reached the one that was stuck. | `OperatorTest` |
| `--damage` 740603534137 | 4be347c4 | A commit that a power cut interrupted was seen only by a start that also lost power, so the ledger never heard of it. | `LossAuditTest` |
| `--damage` 965850052918 | 4be347c4 | Such a commit hid what a set-aside log needs, so 360 writes behind a real loss seemed recoverable. | `LossAuditTest` |
| `--revocations` 935927391092 | 7e6941a9 | A revert waited for an answer from a process that another fault had killed. | `RevertTest` |

A seed now fails after 30 simulated minutes, or ten minutes of its own thread's processor time (`SeedLimit`). The operator runs `accept-loss` only for a loss that the simulator can prove, and once for each loss at a replica.

The stricter audits found [N200](bugs/N200-accept-loss-answers-before-it-has-fetched.md) and [N203](bugs/N203-blind-write-makes-a-refill-skip-its-own-log.md). They also began with two mistakes of their own. They expected an abandoned log to refill its replica (`--damage` 876825285255 at 250001ad), and they counted a parcel whose fsync had failed as a surviving copy (`--revocations` 378103988906 at 45474706).

`simulate --wider` failed 33 of its first 3,600 runs, over several commits, and found N201, N202, N204 and N205. [The wider faults](wider-faults.md) has its later sweeps.

## Sweeps

These took fresh seeds in batches of 400, plain, `--revocations` and `--damage` in turn. The batches of the first two rows stopped at their first failure. One more batch on a32b9f68 had two failures and a seed that never ended.

| commit | runs | failed |
|---|---|---|
| 7b4a37e4 | 4,535 | 11 |
| a32b9f68 | 553 | 1 |
| dad90c6d | 1,200 | 3 |
| f4ea8e61 | 1,200 | 1 |
| f3137286 | 6,000 | 9 |
| c6d189cb | 1,200 | 1 |
| a8d5acae | 3,600 | 3 |
| bd9db325 | 1,200 | 0 |
| d574131d | 1,200 | 1 |
| d0185f07 | 1,200 | 0 |
| 6251f03d | 1,200 | 1 |
| 7e6941a9 | 2,400 | 2 |
| 6b4d3448 | 1,200 | 1 |
| 4250662c | 3,600 | 1 |
| e028b91e | 1,200 | 0 |
| de7403b0 | 1,200 | 0 |
| e58f0c25 | 2,400 | 1 |
| 827f8de2 | 3,600 | 1 |
| c10dfae3 | 1,200 | 0 |
| 2fadb363 | 1,200 | 0 |

These took consecutive seeds.

| commit | first seed | runs | failed |
|---|---|---|---|
| dad90c6d, before its rebase | 1 | 300 of each kind | 1 |
| dad90c6d | 1100000000 | 1,500 of each kind | 14 |
| 1d3daa5f, before its rebase | 1200000000 | 1,200 plain, and about 780 with `--revocations` | 2 |
| a01c6505 | 1300000000 | under 50 of each kind, and then stopped | 0 |
| 563350ff | 1400000000 | 1,200 of each kind | 3 |
| d0185f07 | 1500000000 | 1,000 with `--damage` | 0 |
| d0185f07 | 1500000000 | of 20,000 plain seeds, only those that can revert a machine | 1 |
| 56429bbc, before its rebase | 1600000000 | about 200 of each kind, and then stopped | 0 |
| 4250662c, with the last two fixes to the simulator | 1700000000 | 400 with `--damage` | 0 |
| 6d07f4e6, before its rebase | 2200000000 | 500 with `--damage` | 0 |
| 176d65db, before its rebase | 2210000000 | 600 of each kind | 2 |
| b6cdb2ec | 2220000000 | 1,000 plain, and 1,000 with `--damage` | 0 |

The record of the sweeps from dee485f8 to bdba4b5a was lost with its machine. In the last of them, about 5 of 5,600 seeds failed. These took fresh seeds in batches of 500, of each kind in turn.

| commit | runs | failed |
|---|---|---|
| bdba4b5a | 6,000 | 3 |
| 40a1834e | 4,500 | 1 |
| a84b2fc4 | 1,500 | 0 |
| 8b4dea73 | 4,500 | 2 |
| a5873f37 | 3,000 | 2 |
| 9fdf3145 | 6,000 | 4 |
| d3559f2c | 4,500 | 3 |
| c8bc15a6 | 1,500 | 0 |
| 4a476015 | 1,500 | 1 |
| 65d50440 | 1,500 | 0 |
| 8c4efa05 | 1,500 | 0 |
| f2f59456 | 1,500 | 0 |
| 792bd9b2 | 1,500 | 0 |
| c64ecf2c | 1,500 | 0 |
| dafeb7a4 | 4,500 | 0 |
| 8471bd8f | 1,500 | 0 |
| 47f3085c | 6,000 | 1 |
| a75d8b9b | 4,500 | 0 |
| 2a1db3ed | 1,500 | 0 |
| 54d86966 | 1,500 | 0 |
| 340ac687 | 1,500 | 0 |
| 8958953e | 1,500 | 0 |
| 0821ee23 | 8,000 | 1 |
| 7becd0a9 | 31,500 | 6 |
| c959872e | 1,500 | 0 |
| 4be347c4 | 15,000 | 2 |
| 501eec97 | 9,000 | 2 |
| dbb3431c | 1,500 | 0 |
| 85136255 | 10,500 | 1 |
| b65fab1e | 1,000 | 0 |

A longer sweep of b65fab1e then passed all of its 15,500 seeds. Only 7becd0a9 has run 10,000 seeds of each kind.

The later sweeps went in the same batches.

| commits | runs | failed |
|---|---|---|
| dcc0adca to 9c7e0320 | 10,500 | 0 |
| fb7e626b to 78021782, with the fix of W24 that was undone | 6,000 | 10 |
| a0dd15d9 and 9448a870 | 7,500 | 0 |
| 9be41f55 | 8,000 | 1 |
