# Changed tests, judged

[The changes since 0.5.0](changed-tests/since-0.5.0-verdicts.md) have their own page.

## 10 January: the last changes up to df9984c0

A model that wrote none of them read these beside the manual. A verdict rests on reading, unless it says that something was run. [The earlier changes since 42294490](changed-tests/since-42294490-verdicts.md) have their own page.

| test | what changed | verdict |
|---|---|---|
| `links.ts` and `offline-faults.test.ts` (f1d9c59b) | A link can let some writes through before it loses one, and one test is new. | Stricter. The older callers let none through, and no test lowers the count of writes, so they lose the same request as before. |
| The planted bug `scope-slice-becomes-a-parcel` (84d7107f) | The patch follows a condition that had gained a clause. | It is the same bug: only `!block.isSparse()` goes, and the check is the same. Planted and run, it was caught by the fourth fresh seed. |
| `strict_rules.py` (d43f9562) | An anonymous token's write may get 503 from a restoring replica, if a rule must check the record. Outside a scope, 421 is due. | The first is looser, and is what `docs/rules.md` says. The second is stricter. |
| `strict_rules.py` (2f9ffe8f, cf714983) | Every delete must get 409, and fewer writes count as made without the rules. | Stricter. One excuse is still wider than it need be: one anonymous put to a restoring old disk takes its record out of all the append-only checks, although deletes must still be refused and the record must still stay. |
| `strict_tablets.py` (5df244e9) | A request that is sent while a disk is being replaced counts as sent to the old disk. | Looser, and accepted. Such an edit may stay uncertain. The excuse goes by time and not by the disk that the request named, so it also covers the moment between the new disk's start and the fault's end. |
| `strict_tablets.py` (cf714983, f6634d6d) | An edit may be lost only if its depot's disk was replaced before the next rest, and the excuse above no longer counts for that. | Stricter than either earlier form. |
| `strict_judge.py`, `strict_model.py` and `strict_scopes.py` (82267d16) | They know `replaces` and backward scans. A 503 outside the scope needs damage to the log or the store, where any damage would do. | As strict for the old requests, except that a 503 may now say `restoring` in its body alone, as for the other excuses. |
| `backlogs` (82267d16, 4681b86f) | It has a third train, more kinds of read, and a fixed cycle of harms for the index's files. | Stricter. |
| `silent_and_surplus_connections` (31985a09) | It expects 512 feeds on a small heap, and not 256. | As strict. It follows `docs/limits.md`, and still demands the 503 at exactly the limit. |

### Later changes

| test | what changed | verdict |
|---|---|---|
| `StorageAudit` | A slice that is sent as the index stores it may have rows from beside the scope. | Looser, as that design needs. It must still have every write within the scope, and the store and the answers are checked as before. The audit does not bound how many such rows there are. |
| `BenchIT.catchUpEndsWithItsFigures`, and the new `BacklogSizeTest` | The bound on the link's bytes grows with the catch-up's duration, and the encoding has [a bound of its own](suite-time.md#a-timed-test-in-disguise). | Another model judged it: stricter on the encoding, and as strict on the link at the usual speed. In a catch-up of over 30 s, a backlog that was sent twice would pass. We kept that slope, since live writes may go on at their full rate while a catch-up stalls. |
| The simulator's `Operator` | It runs `accept-loss` when a cloned depot has left no sound replica. | Looser on recovery only, and accepted: the failure model calls two machines of one name an operator's error. No write is excused. Its first form could run the command twice, which hid a bug (N851), and it now runs it once. |
| `strict_tablets.py`, `strict_rules.py`, `strict_replay.py` and `applications` | [Their page](changed-tests/since-df9984c0-outside-checks.md) lists the changes. | Accepted, after two were narrowed: only two edits for each lost disk may be uncertain with no request seen, and a report's value must again be in its own record. A disk that is replaced twice is also excused a write of its own that a peer held, if our client read that peer's feed late. |

## 6 January: from 1422fa5b to e420e685

Someone who wrote none of them read every change from 1422fa5b to e420e685 to a test, helper, planted bug or known-issue script, commit by commit, so also those to tests that were new in that time.
No audit scenario or simulator oracle was changed, and no seed. A verdict rests on reading, unless it says that something was run. Nobody else has judged this reviewer's own changes, which put back or bound what was there.

### Found weaker, and made strict again

Each was run afterwards, and passes. None was hiding a bug.

- **`RelayedWordTest.aCoachWaitsForAnUploadAtItsEnginesDepot`** moved into a helper that also took the holder's neighbours away, which is another case. It has its first set-up again, and the new one is `evenIfTheHolderListsNoNeighbour`.
- **`StoreReplacementTest.noCopyIsDeletedOnTheWord…` and `NeighboursTest.butNotForAParent…`** began by demanding that a peer's word counts at once. Since L32's mend the peer must first read its store, and the old forms, run, fail at that line. But the new ones waited for up to ten minutes. They now have 5 s.
  Run with a damaged peer's word believed, both fail on every seed.
- **`SalvageOfReclaimedTest.butWhatMayLieInAMissingTable…`** took the case in which `ends/` has no trace of the table *in place of* the one in which it has. It now has both.
- **`FailedWriteTest.noOtherWriteGetsTheTag…`** got a shared stand-in that withdrew a note for any clock. It again does so only for the clock that was noted.

### Narrower, or looser

- **`SalvageOfReclaimedTest.whatItHadRemovedStaysRemoved`** lost its case with no `MANIFEST`, when the part of W55's mend that met it was undone for losing data. The demand is a real one, and that case, run, fails.
  So W55 is open, and `salvaged-store-forgets-its-reclaimed-deletes` makes the demand. Run, it fails. `ListedRowsTest` lost one assertion with the method that it called.
- **The planted bug `reclaim-while-staged`** is the same patch, but its check is now `ReclaimingTest`, and not 1,000 random fleets, which missed it. Planted at 1422fa5b, 1,000 fresh seeds missed it too, so the gap is older than these changes.
  Planted and run, the new case fails on every seed. It sees a tombstone go too soon, and no wrong answer. **The random runs cannot be relied on to find such a bug.**
- **`going-back-and-forth-forgets-a-backlog`** is new, and `audit/known/run` plays only its mode `idle`. Run, that and `write` both fail. Its first form said that `idle` passes at 1422fa5b: W28's mend made that worse, as W3's file says.

### Scripts in `audit/known`

The old forms were run on fa3ba31b, and the last row and the two modes that need `rsync` on f36145fa.

| script | what changed | verdict |
|---|---|---|
| `engine-does-not-ask-for-its-wiped-coach` | Deleted. | Sound. Run, all five modes pass. `RelayedWordTest.orAtAnotherDepot…` and the two after it are its three faults. |
| `full-disk-strands-salvaged-writes` | Deleted. | Sound. Run, it and its control pass. `SendingFromSalvageTest.theyNeedNoRoomOnTheDisk` replaces it. |
| `new-write-overtakes-its-writers-earlier-ones` | Deleted. | Sound. Run, it and its control pass. `SendingFromSalvageTest` replaces it, and W46 stays open with another script. |
| `store-is-deleted-before-a-long-scan-ends` | Deleted. | Sound. Run, it and its control pass. `StoreReplacementTest.notEvenOnceTheDiskIsFull` replaces it, and fails when run with the check of the peer taken out. |
| `flapping-fellow-keeps-a-replaced-depot-restoring` | Breaks of 6 s, and not 1 s. | Sound: it shows what is left. Run, the old form and its control pass, and the new one fails. `AwaitedUploadsTest.norAFellowWhoseLinkKeepsBeingReset` holds the old. |
| `live-copy-put-back-over-an-older-folder…` | The train makes no write of its own, and only `cp` is used. | Sound: it shows what is left. Run, all three old modes pass, and the new form fails while its control passes. `CopyDetectorTest.soIsACopyFromItsLastRun…` holds the old. |
| `forged-tags-meet-confirmed-writes` | A new mode. | The old modes are unchanged. |
| `new-write-overtakes-at-a-depot…` | New, and then named its peers as the harness wants them. | The same demand. |
| `only-copies-wait-behind-a-fellows-snapshot` | A new mode, `after`, is the one that is played. | Sound. Run, the unchanged `second` passes and `after` fails. `AbsentFellowTest.aSecondTrainDoesNotWait…` holds the old. |

### The others

| test | what changed | verdict |
|---|---|---|
| `SalvagedLinesTest.whatIsOwedIsSavedOnce…`, now `noCopyIsSavedBefore…` | A batch whose note cannot be written gets 503 and is not saved, where it got 200 and the next got 507. | The old form demanded W33's hole, and fails when run. The new one passes, and no longer retries. A full disk at that step is held only below HTTP, by `FailedWriteTest`. |
| `StoreReplacementTest.norOnThatOfOneWhichHasYetToRead…`, and the end of `noCopyIsDeleted…` | Ask each second, and not once, over the same time. | Stricter, and needed: one asking would always get no. Run with the check taken out, they fail on every seed. |
| `AwaitedUploadsTest` | A body moved into a helper, which restarts the depot at the newest version. | As strict. The whole class as it was at 1422fa5b was run, and passes. So does that of `RelayedWordTest`. |
| `ProtocolVersionsTest`, `MessageSpecimens`, `CodecFuzzTest` | Follow version 6 of the links. | As strict, with more messages. |
| `RandomRun` | Nothing, but its old replicas now draw from versions 2 to 5. | As strict. A mixed fleet's seed may now play another run. |
| `FalseDepot` | Decodes its victim's maps and heartbeats. | As strict: no assertion changed. |
| `AbsentFellowTest`, `ReclaimingTest`, `SendingFromSalvageTest`, `WriteRemainsTest`, `DisputedTagsTest` | Helpers take a parameter, or are split. One more certificate is issued. | The old cases take the same steps. |
| `TidelineTest.aRecordWithAFieldThatReadsAsNan…` | New, and then its canned record got `conflicts`. | The same assertions. |
| `examples/generated/calls.py` | Its client makes no resends. | Required by W54. The same calls and checks. |
| The lab's `Browser` (ef9375c9, of 5 January, and never named here) | Calls `Prerequisite.require` in place of its own two lines. | The same: with no Chromium it skips, or fails if `CI` is set, as it did before. |

## 6 January: from 2839a9c7 to b63212d3

Someone who wrote none of them read every change from 2839a9c7 to b63212d3 to a test, oracle or known-issue script, going by the diff. That includes the last reviewer's own two changes.
No audit scenario, simulator oracle or planted bug was changed. A verdict rests on reading, unless it says that something was run. Nobody else has judged this reviewer's own changes, which only put back what was there.

### Found weaker, and made strict again

- **`SalvageModelTest`** ran three seeds where it had run six, and asked for 76 printed lines where it had asked for 151. No reason was given for either. Both are back, and the six seeds pass, in its two new cases too.
- **`OfflineTest.norDoesAThirdDepot…`** gained a second retirement and 20 s, so the third depot no longer gave back the retirement that the hub had made. It has its first form again, and the new form is `orALaterOne`. Both pass.
- **`CopyDetectorTest.aFolderWithNoSuchRecord…`** goes by `store/CURRENT` where it went by `memo`, as W16's mend requires. It is stricter in that 100 ms must do where an hour did, and a start must end it.
  But it no longer had a copy with neither `log/place` nor a store, and the mend had stopped telling those. Its author mended that in b3725baf, and the old form is back as `aFolderWithNoStoreEither…`.

Only the last was hiding a bug.

### Narrower, or looser

- **`RecoveryFromDamageTest.butItReplacesWhatItsWriterHadSeen…`,** now `butItLeavesAValue…`, demands the opposite of what it did, with the same set-up and as exactly. That is required by L29's mend: the guess that it demanded erased values that nobody had seen.
  The old demand is a real one, and is no longer met. So L29 is open, and `value-outlives-the-destroyed-write-that-replaced-it` makes that demand of the deleted record. Run, it fails and its control passes. No script makes it of the record that was only changed.

### Scripts in `audit/known`

| script | what changed | verdict |
|---|---|---|
| `clone-waits-for-a-fellow-behind-the-oldest-version` | Replaced by `depot-waits-for-a-fellow…`, a scripted case. | Sound. Run, the old seed passes, as its script warned that it might, and the new case fails. W24 stays open. The new one has no clone, and `WaysOutTest.aWaitForAFellow…` is its ordinary test. |
| `salvage-printed-from-a-copy-is-applied-twice` | The importing replica is cut off, and the old fault is the control. | Sound: it shows what is left of W33. Run, it fails and the control passes. `SalvageModelTest.andStillDoesIfTheOriginalsArrive…` is the ordinary test of the mend. |
| `thiefs-delete-reaches-into-a-tunnel` | A new mode. | The old modes are unchanged. |

Each bug that is not mended has a line in the README and a script here, and the other way round. No script needs anything outside the project.

### The others

| test | what changed | verdict |
|---|---|---|
| The history check's `may_be_later` (3266083f) | A head with the older first request must have answered after the other clock's last request was sent. | Stricter than the form before it. It is looser than the first form only where the times cannot tell which clock is the later. `check-the-oracle` was run, and passes. |
| `DisputedTagsTest`, `StoreFaultTest`, `Tunnel` (04e327c6) | Two new cases, one more write, and a reset that is off unless asked for. | Stricter. The case of the reset demands that the reset happened. |
| `RocksFailuresTest.aRefusedPlaceCanBeReadAgain` | A real table must pass and a spoilt one must throw, where 25 zero bytes had to pass. | Required by L30's mend, and stricter. |
| `DisputedTagsTest.forgeSnapshot` | Waits until the depot shows what it was sent. | As strict: it is in the set-up, which could miss its case. Same assertions. |
| `DisputedTagsTest`, `WriteRemainsTest` | The cases of 3b8bc933 went with the mends of S1 that were undone. | Nothing that they had at 2839a9c7 is gone. S1 is open, and has its scripts back. |
| `SalvagedLinesTest`, `ImportCommandTest` | Their lines say `salvaged-patch`. Two more must be refused. | Required by L29's mend, and stricter. |
| `WatchedFilesTest`, `DamagedScanTest`, `RecoveryFromDamageTest.andOneThatADepotLogged…` | New signatures and names. | As strict. |

## 6 January: from 5b4c47cd to 2839a9c7

Someone who wrote none of them read every change from 5b4c47cd to 2839a9c7 to a test, oracle, planted bug or known-issue script that existed then, going by the diff, and two changes to the checkers that had not been judged.
No seed or time limit of an ordinary test was changed, and no audit scenario. A verdict rests on reading, unless it says that something was run. This reviewer's own changes are judged above.

### Found weaker, and made strict again

- **The history check's order of a writer's clocks** was changed after seed 9106, whose record is lost. The old form was wrong: it ordered clocks by their first requests, and of two that are under way at once either may be saved first. A hand-made history gives that false alarm.
  But the new form let either clock stand for the other for good once their first requests overlapped, so a map that had lost all of the later one passed, which the old form caught. Now the head must also not have answered before the other clock's *last* request was sent.
  `audit/history/check-the-oracle` has six histories. The old form fails one, the loose form another, and this one none. Whether 9106 was that false alarm cannot be proved.
- **`forged-tags-are-not-fetched-after-a-reset-in-the-comparison`** left `audit/known`, and no ordinary test reset a link in a comparison. `DisputedTagsTest.evenIfItsLinkIsResetInTheMiddleOfTheComparison` now does. Run with the search on later links taken out, it fails.
- **`delete-of-a-row-in-a-lost-block-is-undone`** left too, and no test deleted a row of a bad block in a store that cannot be opened. `StoreFaultTest.aDeleteDuringARefillHoldsThoughTheUnopenableStoreHasLostABlockOfRows` now does. It was not run without W34's mend.
- **`StoreFaultTest.whileAStoreIsRefilled…`** had lost its write with `allow_partial`, which is back.

None of these was hiding a bug that the review could find.

### Narrower, or looser

- **`check-the-rest`** again wants feeds and waiting reads to end within 4 s of their token's withdrawal. A quiet live query still has 15 s, where the first form gave it 4. No time is promised, and nothing written after 4 s may reach it. In a run of `tls` (seed 1, 60 s), which passed, one was open after 4 s.
  Its other change, that only the links which were up must stay up in a rotation, is right: a train keeps one depot. Each replica must have a link, and its log is read too.
- **`AbsentFellowTest.startSlowSnapshot`** runs `accept-loss` at a replaced depot that used to need no help. That is the recorded cost of W24's mend. It is in the set-up, at another depot than the one under test, and the times and assertions are the same.
- **`record-that-is-back-from-a-damaged-log-stays-refused`** has no ordinary test of its own. The refusals that it met are gone, and `RecoveryFromDamageTest.aRecordWhoseWritesAreInAGap…` demands 200 for records before, in and behind a gap.

### Scripts that left `audit/known`

Nine of the ten that were deleted, and the old form of `unwritable-memo…`, were run on 2ad8c458, and all passed. The first in the table left later, and was not run. Three are above.

| script | the ordinary test in its place |
|---|---|
| `salvaged-value-is-not-imported-as-a-conflict` | `RecoveryFromDamageTest.andItLeavesAConcurrentValue…` |
| `bad-table-end-refuses-its-whole-range` | `StoreFaultTest.theEndOfATableIsRestoredFromItsCopy` |
| `delete-of-a-destroyed-write-is-undone` | `RecoveryFromDamageTest.aRecordWhoseWritesAreInAGap…` |
| `forged-snapshot-erases-writes-to-a-wide-record` | `DisputedTagsTest.aPatchToARecordOfVeryManyFields…` |
| `replaced-depot-takes-the-word-of-one-that-a-newcomer-made-sound` | `AwaitedDepotsTest.aNewcomerThatHasOnlyCopied…` |
| `unnamed-train-cannot-send-its-snapshot` | `NeighboursTest.evenToAParentThatDoesNotNameThem` |
| `wiped-train-forgets-a-neighbour-that-leaves` | `AwaitedUploadsTest.andATrainWhatItsNeighbourDid…` |
| `unwritable-memo…`, now `disk-that-takes-no-change…` | `HandedOutWritesTest.orWithADiskThatRefusesToSaveTheMemo` |
| `full-btrfs-forgets-a-backlog`, now `full-btrfs-with-no-marks…` | `BacklogTest.norIfNotEvenTheRoom…`, `BacklogMarksTest` |
| `forged-snapshot-erases-writes-after-log-damage plain` | `DisputedTagsTest.writesThatANewLogHasTakenBack…` |
| `only-copies-wait-behind-a-fellows-snapshot slow` and `fast` | `AbsentFellowTest.orAsMuchOverAFasterOne`, and its cases behind a slow snapshot |
| `salvage-printed-from-a-copy…`, with the import at the same replica | `RecoveryFromDamageTest.anImportShowsThatWhatWasForced…`, which checks the marks in `salvage/`, and not the record |

The last five are still there with a harder fault, to show what is left of their bugs, and are expected to fail.

### The others

| test | what changed | verdict |
|---|---|---|
| `StoreFaultTest`'s three cases of a refill, `OnlyCopyTest.onceAStoreIsDeletedForRoom…`, `RecoveryFromDamageTest.aRecordWhoseWrites…` | A write must get 200 and hold after the refill, where it had to get 503. | Required by W34's mend, and stricter: the old forms demanded a breach of promise 5. |
| `RecoveryFromDamageTest.aStrandedWriteIsJudged…` and `andItLeavesAConcurrentValue…` | Both concurrent values must be there after an import, with the newer shown. | Required by L29's mend, and stricter. |
| `StoreFaultTest.aConnectionOutlives…` | Both clients write one record again. | Stricter: it is the first form. |
| `StoreFaultTest`'s tables that cannot be opened | They delete `store/ends` first. | Required by W2's mend, or they would not reach their case. Same assertions. |
| `BoundsTest.afterASoak…` | Allows `memo-seal`, two marks for each other depot, and 26 spare ones. | Required by W28 and W3. They are counted exactly, and must be empty. |
| `records.test.ts`, a replica with a new disk | Its two refusals change places. | As strict. The old order raced with the replica's uptime. The new one makes that less likely, and not impossible. |
| `CommandLineIT` | More ids that look like the option for help. | Stricter. |
| `Mount.btrfs` | Skips in CI only where the kernel has no Btrfs. | Stricter. |
| `RandomRun`, `Simulation`, `Nemesis` | A new kind of run with revocations, which neither restores nor clones disks. | Only more: the old kinds draw the same numbers and faults. |
| `Operator` | Leaves the mark of an unnamed backlog out of a claim's writes. | As strict: such a mark is no ground for `accept-loss`. |
| `Socket`, `StoreRun` | A dialler sees its peer's certificate. A failure in the ending no longer hides the first. | As strict. |
| `ChangeWriterTest`, `FeedSubscriptionTest`, `QueryEngineTest`, `CrewPageIT`, `RunbookFoldersTest`, `ReleasedLeasesTest`, `WaysOutTest`, `DisputedTagsTest`, `DiskImage`, `MemoryStore` | Helpers, new signatures, and a new fault that is off unless asked for. | As strict. |
| Three planted bugs | Made again for changed lines. | The same bugs. They were not planted and run. |

## From 9c58d54e on

Someone who wrote none of them read every change from 9c58d54e to 13c66baf to a test, oracle or known-issue script, going by each commit's diff. No test that the ordinary suite had at the start was deleted, and no limit or seed was changed.
A verdict rests on reading, unless it says that something was run.

### Found weaker, and made strict again

- **The history check let refusals during a store's refill pass** (W34), as if no system could avoid them. The old form was right: the saved B14 forbids them, and W34's own file names a mend that would refuse nothing.
  They fail a run again, under the name `B14-refill`, so that they hide no other refusal. `--tolerate B14-refill` lets such a run pass.
- **The history check's operator** was changed by this reviewer to run `accept-loss` also for a write that was under way as the run destroyed the end of its log. A second helper judged the old form wrong (it failed seed 7107 for a right wait), but the new one less strict:
  it could not prove that the write was logged, so a replica that waited wrongly in just that case would be let off. The change was undone, and the false alarm can come again. A strict form would compare the log before and after the damage.

### Narrower, or looser

- **`StoreFaultTest.aConnectionOutlivesTheReplacementOfTheStore`** gives each client a record of its own. It is as strict about connections. The old form was not wrong: it had a second write to one record during a refill, which promise 5 wants taken. It gave way to W34's cost, and is back now that W34's mend refuses nothing.
- **`StateAudit` and `PeerClaims`** let a train that lists no depot be restored by a neighbour, as C31 requires. They ask only for what that neighbour held, and not for the 6 s a link, and they take its word that it keeps up. `RelayedWordTest` has the scripted cases. Nothing changed for other replicas.
- **Two tests of this session now demand a wait, and then `accept-loss`,** where they demanded `current`: `RestoringTest.aHubWaitsForAnAddress…` and `WaysOutTest.aWaitForAFellowBehind…`. Each rule that they held gave a wrong answer, and was undone.
  The new forms are as exact, but hold a wait that D23 forbids. The README lists those waits, as C39 and W24.
- **`DisputedTagsTest.andAForgedSnapshot…` lost its case `log`,** also of this session. The case was right, and its mend was undone. `audit/known/forged-snapshot-erases-writes-after-log-damage` now shows the bug.
- **The new Btrfs case of `DiskFaultsIT`** is skipped, even in CI, wherever its mount fails.

### The others

| test | what changed | verdict |
|---|---|---|
| `check-history`'s rest | A replica that knows its store to be damaged is not at rest. | Stricter: damage that stays now breaks D23. The minute is still judged by the digests. Queries are compared a little later. |
| `StoreFaultTest.aBadBlockWhereTheIndexes…` | It defines an index in the damaged block. | The old form was wrong: it demanded W2's needless refusal. Same assertions. |
| `PageIT.aCrewOnAnotherOrigin…` | Waits for the conflict to go before it reads. | The old form raced. Stricter, with the same assertions after it. |
| `HandedOutWritesTest`, new in this session | Three writes 0.4 s apart before the crash, and not two 1 s apart. | Same assertions. The crash comes sooner after the last write. |
| `RecoveryFromDamageTest.whatWasGivenUpOfAStore…`, new in this session | Prints a real store, where it looked at empty folders. | Stricter, but it no longer has a second, later store that must still be printed. |
| `ReceiptsTest`, `errors.test.ts`, `BadInputTest`, `ExtremesIT`, `BacklogTest`, `CommandLineIT`, `DisputedTagsTest.aWriterThatCrosses…` | More cases. | Stricter. |
| `SalvagedLogTest`, `QueryEngineTest`, `DisputedTagsTest`, `Forger`, `ScriptedReplica`, `SharedRevocations` | Follow new signatures, or have a new option that is off. | As strict. |
| `audit/known`: the full Btrfs, the fellow's snapshot | Each now shows what is left of its bug. | Sound. Their old forms were run on 02fa5ad4, and pass. |
| `audit/known`: the train with no depot | Only its mode `damaged` is kept, under a new name. | Sound. The old form was run, and that is the mode in which it fails. |
| `audit/known`: seven deleted scripts | Their bugs are mended. | Six were run on 02fa5ad4 and pass. The seventh, C40's, is now a case of `ExtremesIT`, with its seed. It had once passed without its mend, so `QueryEngineTest` is the guard. |
| `audit/known/empty-depot-of-0.1.0-…` | Added, and deleted when the rule that caused it was undone. | Not run by this reviewer. |
| The planted bugs | Nothing. | Each still applied on 02fa5ad4. They were not planted and run. |

## From 85565ec on

Someone who wrote none of them read every change from 85565ec to 3df5231a to a test, oracle, audit scenario, planted bug or known-issue script that existed then, going by the diff.
Every verdict rests on reading: no test was run with its mend taken out. No test file was deleted. What is narrower or looser is said below, and none of it was found to hide a bug.

### Narrower, or not guarded

- **`SlowDepotTest.aDepotThatIsItselfSlowServesOneAtATime` is narrower.** Each read now takes 2 to 3 s, and not 0 to 3 s. The old form was wrong, since on some draws the depot was not slow. The assertion, the 8 s and the seed are the same. This test no longer has a depot that is slow only now and then.
- **A bound of `WeakLinksTest.aTrialDoesNotHoldUp…` was raised from 3 s to 5 s while that new test was being written.** The history has only the 5 s, so the reason could not be checked. That is the time which C35 was said to exceed, and is under the 7 s that the test's comment gives for the fault. Nothing holds a confirmation to 3 s.
- **Random runs never use the copy of the last sector.** Their disks destroy no sectors, so it is turned off there. `LogCrashTest`, `SectorCopyTest` and real processes use it.
- **`accept-loss` in random runs is still partly taken on trust,** but now only from a depot whose log was really damaged. It can still come before promise 4's minute begins.

Of the earlier review's open items, the history check's excuse for a damaged store is settled: it now knows the damaged rows, from RocksDB alone, and three spoilers hold it to that. `SlowDepotTest`'s dependence on its seed is answered by the change above.

### The others

| test | what changed | verdict |
|---|---|---|
| `DiskFaultsIT.aFailedFsyncEnds…` | Up to four trials, if the file system turned read-only before any commit reached its fsync. | As strict, and no rerun of a failure. Every trial must end the process and lose nothing, and the last must say `cannot fsync`. Only a missed set-up is repeated. |
| The history check's B19 and B20 | After a second disk is lost, they no longer ask for writes whose only witness was that disk. | The old form asked for writes that no disk had. What any other replica has shown is still asked for. |
| `CheckedWritePreparer`, now `StampAudit` | Every stamp is exact, also beside one from far ahead. | Stricter. It takes the replica's word for the time, and shares `Stamps.next`. |
| `WireTap` | Trains may swap a snapshot if one of them lists no depot. | Looser, as C31 requires, and a little more: it does not ask that a train which lists depots takes one only from a child that it names. Compacting is still forbidden, and the planted bug was made again for the new rule. |
| `VirtualLoop` | A slowed lane of drafts excuses a late write, as a slowed commit lane does. | Required by C28. It would also excuse an unrelated write at that time; `HeavyWritesTest` holds that case. |
| `Operator` | Asks for version 4 by number, and for real damage. | Stricter. |
| `RunningClockTest` | Four cases of a mechanism that is gone were replaced by three. | Required by S1 and L17. `DisputedTagsTest` has the cases end to end. |
| `TooMuchToReplaceIT` | The same batch must be saved, indexed and survive a kill, where it had to get 413. | Required by C26. |
| "a request that is resent unseen" | A copy after a restart must succeed once. `NoAnswer` is now asked of a copy that gets 401. | Stricter. |
| `BoundsTest`, `RecoveryFromDamageTest` | They allow for `memo-room` (8 KB) and the sector copies (32 KB). | Required by W3 and L4, and by just the size of those files. |
| `RecoveryFromDamageTest`'s new case of visits | It keeps the depots' names, so that it reaches the fault. | Stricter. |
| `MergeModelTest`, `TestReplica`, `RunbookIT`, `NeighboursTest`, `ProtocolVersionsTest`, `Forger` | Helpers, drafts, and version 5. | As strict. |
| `DepotLinkTest`, `FetcherTest`, `ForgeryTest`, `RandomRunTest` | Nothing, or only new cases. | No limit or seed changed. |
| Six planted bugs | Made again for changed lines. | The same bugs. They were not planted and run. |
| `audit/known`: the wrong clock, the older log, the slow fellow | Each now shows what is left of its bug. | Sound: they are expected to fail, and claim no mend. |
| `audit/known/reverted-machine-with-its-old-time` | The write from before the snapshot has the same stamp both times. | The old emulation was wrong. Same assertions. |

## From 0b2edc2 to 85565ec

Someone who wrote none of the changes read every change from 0b2edc2 to 33c2869 to a test, oracle, audit scenario or reproducer that existed then, going by the diff and not by its authors' list.
The question was whether each is as strict as before, or differs only as far as a decided rule or a mended bug requires. "Rule n" is one of the eight changes of behaviour that were decided for this round.
A verdict rests on reading, unless it says that something was run.

### Still weaker

- **Random runs that destroy data may be helped by `accept-loss`, and one reason for it is taken on trust.** Where a replica names the writes that it waits for, the ledger proves that no disk has them. Where all depots are restoring and one only says that damage took writes which nothing names, its word is enough. A depot that said so wrongly would be let off. The help can also come while writes are still running, before promise 4's minute begins, and it restarts the minute for recovery under load. Runs that destroy nothing get no help.
- **The history check excuses a 503 from a damaged store without knowing which rows are damaged.** It now fails if more than half of 20 or more records are refused. A replica that refused a third of its sound records would pass, and so would one that refused every query.

Two more things are no weaker than at 0b2edc2, but are not guarded:

- `StoreFaultTest.norDoesOneThatTheDiskRefuses`, which was new in this session, was deleted with no reason given. Put back, it passes, but by a wrong file size and not by a refused read, so it did not test its case. Opening a store around a table that the disk refuses (W2) had no ordinary test, until `RefusedSectorIT`.
- `SlowDepotTest.aDepotThatIsItselfSlowServesOneAtATime` still depends on its seed. It failed on 1 of 6, so a change to `sync` can turn CI red by chance.

### Found weaker, and made strict again

| test | what had changed | verdict |
|---|---|---|
| `Convergence.require` | Each `accept-loss` began promise 4's minute again, for the data too. | Mended: the data must be identical in the first minute, and only then may the operator act. |
| `CheckedWritePreparer`, `ShippedStore` | Any stamp above its own record's passed, at all times. | Mended: exact again, unless the highest stamp is over a minute ahead. |
| `StateAudit` | A train whose depots were all retired could say `current` with no link. | Mended: only a depot is excused. |
| `LinkFuzzTest` | The impostor was revoked before anything was checked. | Mended: the writes must flow within a minute without that. Only the states wait for it, as rules 2 and 5 require. |
| `LinkFramesTest`'s fuzz test | It did not compare the bytes of a spooled frame. | Mended. |
| The history check's `meets_damage` | After 16 bad bytes, any number of refusals was excused. | Partly mended: see above. |

None of these was hiding a bug that the review could find. With the first three made strict, 1,800 random seeds passed on 897b68f, and 30 with the real store. The stricter `LinkFuzzTest` passed too.

### The simulator's oracles and random runs

| test | what changed | verdict |
|---|---|---|
| `StateAudit`, `PeerClaims` | Debts outlive their links, empty depots are no longer excused, and a train at a cut-off depot must be offline. A train may vouch for a depot. | Stricter, but for the train's word, which rule 3 requires. |
| `Ledger.excuseUnrelatedPast` | Taken out (W14). | Stricter. |
| `FreshnessAudit` | New in random runs. | Stricter. |
| `WireTap.checkVerdict` | A peer that lacks writes which are damaged in the log may be refused a delta. | Required by L3. It takes the log's own word for what is damaged, but random runs fail on any report of damage, so a false one is caught there. |
| `FaultsUnderLoad` | One run in three heals with the writes stopped, and so skips the check of recovery under load. | Sound: that is promise 4's own case, which no run had. The other check now has about 200 of CI's 300 seeds. |
| `RandomRun` | One uncrowded run in six begins with a long gap. Only one depot may found the fleet. Old replicas speak version 2 or 3. | As strict. The seeds and the milestones that must be reached are the same. |

### Scripted simulator tests

| test | what changed | verdict |
|---|---|---|
| `DepotLinkTest.noTrainMovesToADepotThatLacksItsBacklog` | Waits for the backlog and not for `current`, and asserts that no train moved. | Required by rule 4, and as strict. Run with the product's guard taken out, it fails on 2 seeds of 2. |
| `DepotLinkTest`'s bounds on time, `SlowDepotTest` | Nothing. | Unchanged: no limit was raised. |
| `SnapshotChainTest.trainsGoOnSharingScans…` | The trains' links are slow, so that all four are in mid-transfer. | As strict. Run with the mend that it guards undone, it fails on 6 seeds of 6. |
| `SnapshotChainTest.loseLogOfUnsent` | Deletes the segments, where any damage used to do. | Required by L3. Same assertions. |
| `LiveStreamTest.aTrainIsNeverSentItsOwnWrites…` | No lane is ever slow. | Narrower, but the old form was wrong: it failed on 8 seeds of 40 for harmless reasons. Run with the uploads joined to the fleet's block, it fails on 4 seeds of 4. |
| `MixedVersionsTest.anOldReplicaIsNever…`, `BusyYardTest.aSlowTrain…`, `InterruptedSnapshotTest.writesThat…Staged` | A delay that the case needs is now always there, and not only on most draws. | As strict. Same seeds and assertions. |
| `CrashPointsTest.aBacklog…` | Cuts the power from the backlog's first message on, and not from its second. | As strict: it begins earlier and ends at the same place. |
| `CompactionTest.aTrainThatMovesBetweenPartitionedDepots…` | Expects no compacted transfer, where it expected one. Still no snapshot. | Required by rule 7. |
| `CompactionTest.aDepotThatRestartsInAPartition…` | The partition lasts 18 s and not 120 s, and has a third depot. | Required by rule 7, which ends the wait within 30 s. Two new tests hold that bound. |
| `CompactionTest.afterTwoAbandonedTransfers…` | Each side has a second depot. | Required by rule 7. Same assertions. |
| `StatesTest.aDepotWithdrawsWhatItLacks…` (renamed), `AbsentFellowTest`'s two scrapped fellows, `UnsentWritesTest.anInstallConfirmsNothing…` | `offline` or `restoring` at a cut-off depot, where they expected or awaited `current`. The fellow is retired. | Required by rules 2, 4 and 5. |
| `IdentityTest`, `LoneSurvivorTest` | New depots get `--new-fleet`. The oracle is told of a retirement. | Required by rules 3 and 4. |
| `ScrubTest.aSegmentBeyondRepair…`, `DiskFaultTest.widerDamage…` | The segment must be kept, where it had to be cut. Still one snapshot. | Required by L3. |
| `BoundsTest.afterASoak…` | One more file is allowed, of under 2,000 bytes. | Required by L4's mend. |
| `StolenTrainTest` | Its thief has moved to a file of its own. | No test was deleted. |

### Other modules

| test | what changed | verdict |
|---|---|---|
| `LogDamageTest` | An unreadable sector and wide damage are served round, and nothing is cut. The new file of spans is left out of the 90% of flipped bits that must be noticed. | Required by C2 and L3. Every bit is still flipped, and none may give a wrong write. |
| `SalvagedLogTest`, `UnreadableSalvageTest` | Follow the new interface. A refused read no longer throws. | As strict, and four cases are new. |
| `OnlyCopyTest`, `NewerFormatsTest`, `RecoveryFromDamageTest.writesBehindOneThatNobodyHas…` | A wait ends with `accept-loss`. The last demanded `current` with the replica's own writes in salvage. | Required by rules 2, 3 and 8 and by L5. The old form of the last demanded L2. |
| `ConditionalWritesTest`, `IndexesTest`, `RotTest`, `SecurityTest`, `TwoReplicasTest`, `OldFoldersTest`, `OldLinksTest`, `OperatorIT`, `DiskFaultsIT`, `NeighbourDiscoveryIT`; the lab's readers | Read a restoring replica with `allow_partial`. | Required by rule 1. They assert the same data. `SecurityTest` now also demands a 200, so that a refusal cannot pass for "does not contain". |
| `MdnsPresenceTest.aFloodOfStrangersRecordsIsNoticed` | Deleted, with the mechanism that it tested. | Its replacement asks more: the flood is not kept, and trains are found through it. |
| `LineageMemoryTest`, `ReplicaOptionsTest`, `TidelineTest`, `records.test.ts`, `PageIT`, `ScriptedReplica`, `ProtocolVersionsTest`, `MergeModelTest`, `ReadSchedulerTest` | Follow mends (W1, S11, L7, W18) or new signatures. | As strict, or stricter. |
| Tests that need mounts, namespaces, root or native sockets | Fail under CI, where they skipped. | Stricter. |
| Planted bugs `neighbour-affects-state`, `reused-tick`, `store-salvage-jumps-gap`, `neighbour-writes-dropped` | Written anew for the changed code. | The same bugs. The first two were planted and run, and both were caught. The other two were only read. |

### The audit, the history check and the reproducers

| test | what changed | verdict |
|---|---|---|
| The audit's `Replica.call` | Asks again with `allow_partial` after a 503 from a restoring replica. | Required by rule 1. `empty_and_old_disks` now demands those 503s. |
| `states_down_a_chain`, `moving_to_another_depot`, `between_partitioned_depots` | `catching-up` or `offline` in place of `current` or `catching-up`. A second depot on each side. | Required by rules 5, 4 and 7. The first used to demand W3. |
| `worse_damage` | A garbled `replica.properties` must start and converge. With its copy garbled too, it must still refuse. | Required by C2. |
| `queries_under_faults` | Waits for an index to be saved before it copies the disk. | As strict. |
| `lone_depot_wiped`, `every_depot_wiped`, and the three set-ups in which a wiped depot founds a second fleet | A wiped depot must be `restoring`. Those three give it `--new-fleet` again. | Required by rule 3. The first used to demand W5. Same checks of the data. |
| `undoing_a_mistake` | Reads its restored copy with `allow_partial`. | Required by rule 1. |
| The history check: wrong clocks | Real time is not held against records that a wrong clock has written to. | As strict: the fault is new, and it writes to 40 records that are set apart. |
| The history check: `accept-loss` | Its operator accepts a loss that the run itself caused. | Required by rule 8. It never acts before the data is identical or the minute is up. |
| The history check: storms | A stormed depot's stated rate is 1,000 Mbit/s and not 30. | As strict: the fault is new, and its 700 MB need three minutes at 30 Mbit/s. |
| `rogue.py` | Reads the greeting's version as a varint, and not as two bytes. | Right. The old copy cannot link with protocol 4, so **a pass with the old copy proves nothing**. |
| `export-behind-a-proxy-is-cut-short` | Its proxy passes `Tideline-State` on. | Stricter. Since W18 the old form passed without reaching its case. |
| `stolen-train-delays-its-revocation` | Waits for all of the thief's open links to end, and not for its first. | As strict: the same 45 s and the same four checks. It is inconclusive if no link is open. |
| `forged-snapshot-erases-unsent-writes` | Has a new mode, `--restart`. | Stricter. The old modes are unchanged. |

### Three tests that were narrowed before this round

None hides a lost write, a wrong answer or a breach of the five promises. In all three the test gave way, and the documents were brought into line afterwards.

| test | what changed | verdict |
|---|---|---|
| The audit's idle yard (3e79cf8) | Writes keep coming while it waits for the trains to form a tree again. | The old form followed a document that was wrong. The code already chose, on purpose, to go on avoiding a failed fetcher while the fleet is idle, when there are no bytes to save. The train is served by its own depot meanwhile. The wait is still 90 s, and the checks of `current` are unchanged. |
| `ReclaimTest.theSpaceOfDeletedLargeRecordsIsFreed` (e14fbf6) | 18 MB must fall to 3 MB within a minute, where 3 MB had to fall to 100 KB at once. | The old form was right for its code, and the same commit made the store keep up to 16 MB, or an eighth, of deleted large records. So it hides a real loss of function, which is bounded and is in `docs/limits.md`. Run 14 times over in one store, the old workload left 3.9 MB after the first round and never more than 15.5 MB. No test holds the bound for small amounts, and the new form no longer restarts the store. |
| `TopKeysTest.valuesThatShareALongStart…` (e54f2d2) | The shared starts have 5 lengths and not 20. | The old form was right, and found a real cost: of 20 runs, one read 1,101 records again, against a limit of 600. All 20 sorted correctly. It is speed only, and `docs/limits.md` has it. |

After that, the full CI showed that three scripts of open bugs had lost their cases. Two play a rolled-back image by copying files, which W16's mend had learnt to recognise, so they now give `store/CURRENT` the times that it would have in an image.
The third ran the wrong JDK. All three fail again, and someone who did not change them judged them as strict, by reading.

`DisputedTagsTest.aPatchThatOnlyRemovesAField…` went later, with the mend of S1 that it tested and that was undone. Its script is an expected failure. That was the lead's doing, and came after this judging.

### Two set-ups that raced

A model that did not write these changes read them, and found both as strict as before. Neither changes a limit, a workload or an assertion.

- `DiskFaultsIT.anIndexGivesWayToTheWritesOfAPeer` (e3bb67d7) pauses the train while the disk is filled, and now asserts that the index is still there to give way.
- `ReplacementIT` (891c6f4e) waits until each bystander is at its first depot, so that a move back is not taken for a disturbance. Any change of state in the window still fails it.
