# Verdicts on the fault tests changed from 63173b44 to e3b0f692

These are by a model that wrote none of the code or of its tests. I read the diff, and not only the authors' lists.

**The replacements of old scripted tests and audits are as strict, apart from two that are weaker on purpose. I reject one change of workload, and six gaps in the checks of scopes and counters.** One of those hides a lost write.

## Rejected

| change | what it hides | the repair |
|---|---|---|
| `StampAudit` takes the highest stamp, with no substamps, for the rank of a record outside a scope. The product does the same. | **A lost write.** A scoped train's write stays hidden beneath one that its cover had. [OutsideRankTest](../checks/proofs/OutsideRankTest.java) fails three runs of three, and its control passes. | Rank the write above every substamp of that stamp. |
| Nothing calls `Fleet.requireScopes`. | **No random simulation has a scoped train,** in the suite or from the command line. The authors ran them with drivers that are not in the repository. | Add a flag, and fixed and fresh seeds of each kind. |
| `Operator.replaceStrandedScopes` wipes a train whose cover has lost writes. | It cites a step that the runbook lacks, and acts on the ledger, which no operator can see. It ignores the train's unsent writes, and then switches off the check for lost writes. | Give the status a reason and the runbook a step. Wipe only for that reason, and with nothing unsent. |
| `Clients` lets a scoped train refuse any write with `BlindConditionException`. `Convergence` compares only the ranges that the train says it holds. | A refused plain write, and a change of scope that is forgotten. | Demand that the edit resolves a record outside the scope, and that the held ranges end as the wanted ones. |
| `CounterTraffic.isCancelled` excuses every blind reset, for sets too. | A blind reset that cancels nothing. The manual excuses only a source that has added meanwhile. `BlindUpdatesTest` has the simple cases. | Demand the cancelling unless that source has an increment which the reset had not seen. |
| `--counters` gets no fresh seeds, because five of 1,000 failed. No test runs `--store --counters`. | Those failures, whose seeds are not recorded. Two brought removed elements back. | Draw fresh seeds as for the other kinds, and list those that fail. |
| `check-history` adds two scoped trains to every fourth seed. | Histories 7 and 17027 failed, and the same commands now run other workloads. | Keep the old workload for seeds that have been run. Until then, repeat those `--without scopes`. |

## Weaker on purpose

| change | verdict |
|---|---|
| `FarAheadStampsTest` became `RankTest`. | It is stricter for an upgraded fleet. Two upgraded writers in a mixed fleet are no longer held to the right order. That is no worse than release 0.3.0, and it is a known issue. |
| `WaysOutTest.norIfThatRunWasItselfCatchingUp…` may retire a second depot. | The old test was wrong, since promise 3 forbids `current` to a train that knows of depot-4's backlog. The wait under test must now end in 10 s, where it had 60. The test takes the train's word for the other wait. |

## As strict, or stricter

| change | verdict |
|---|---|
| The audit of a restoring depot's first map | It is stricter, since every such map had the grace before. But it believes the sender's flag, so it would pass a sender that called old writes young. The grace itself still breaks D49. |
| The checker's operator runs `--trust`. | It runs only the commands that `accept-loss` prints, under the old conditions for accepting a loss. It ignores their exit codes, and no history has reached it. |
| `ForksTest`'s three changed cases | Both sets must still reach everyone. Two set-ups changed because a fingerprint found the fork first, so that they missed their own case. |
| `REVERT_MACHINE` | It is stricter. It still leaves out a shared field in mixed fleets, which is a known loss. It demands only the later value if the two have different clocks, and it allows twins. |
| `Convergence`, `StorageAudit`, `ReadAudit`, `RollCallAudit`, `PeerClaims`, `WireTap`, `CheckedWritePreparer`, and the rig's and benchmarks' comparisons | They demand the same of a fleet with no scopes. With a grant, `Convergence` lets an operator step in while replicas differ, which is an exception to promise 4 that the manual lacks. |
| `StampAudit` within a scope, `StoreFaultTest`, `ForkCopiesTest`, `OrphanedParcelsTest`, `BacklogDatesTest`, `StolenTrain` and `reclaim-not-inherited.patch` | They are as strict. |

## Relaxations in new checks

| check | verdict |
|---|---|
| The oracle skips the order between writers in a scoped train's feed. | Accepted. The design and the manual allow it, and reads are still held to D9. The design also says that an event's causes are already readable, and nothing checks that. `learn` should add a fed write's causes. |
| The rig demands only that a scoped feed's ticks rise. | Accepted, because the oracle checks that such a feed is complete. The rig alone would pass an empty one. |
| `CounterTraffic`'s other relaxations: writes that did not survive, writes that were given up, a clone's parked writes, a blind `latest` reset, and a reset with no answer. | Accepted. Each is a case that the ledger cannot decide, and none lets an increment count twice. The last excuses the loss of every increment in its record. The rule for a reset's own clock is exact. No random run uses `$pull` or `$by`. |

`audit/history` did not change between e4b1e05c and 63173b44. Its last changes before that, in 14280b9f and af0f04be, are in [the second verdicts](verdicts-2.md). I read the oracle's part again, and the `RollCallAudit` that landed afterwards, and agree with both verdicts.

## Old scripts that no longer reach their case

| script | why it misses | the test that covers the case | as strict? |
|---|---|---|---|
| `synced-while-only-copies-wait-in-salvage` | The outbox restores the write. | `SalvageTest.anUnsentWriteThatIsDestroyedInTheLog…`, and `RecoveryFromDamageTest.writesBehindOneThatNobodyHas…` for a write that is really gone. | Nearly. The second demands `restoring` and unsent writes, but **none runs `--until-synced` there.** |
| `depot-refuses-a-trains-only-copies` | The train takes no snapshot. | `AbsentFellowTest.aTrainsOnlyCopies…` and `ParcelsTest.aTrainThatTakesASnapshotFromACutOffDepot…` | Yes for the mode `lost`, in 30 s, and `CompactionTest.aTrainThatMovesBetweenPartitionedDepots…` covers `compacted`. **None is `typo` exactly.** The nearest is `RollCallAmidFaultsTest.aTrainRefillsEveryDepotThough…`. |
| `salvaged-write-overtakes-what-it-followed` | The train keeps the closure. | `SalvageTest.aWriteWaitsForOneThatItsAuthorHadRead…` and `aDepotThatLacksWhatADamagedTrainHadRead…` | Yes. They destroy the store too. |
| `forged-snapshot-erases-unsent-writes` | Its thief speaks link version 3, as do those of the next four scripts and of `misordered-block…`. | `StolenTrainTest.noForgeryIsTaken…`, with `Forgery.SNAPSHOT`, and `ForgeryTest.writesThatWereSavedInATunnel…` | Yes, from feature level 1. Before it, the loss is a known issue with its own scripts. |
| `one-stamp-stops-all-writes-for-ever` | | `ForgeryTest.theHighestStampThatIsTaken…` | Yes. It pins the bound that the script searched for. |
| `made-up-clocks-end-all-links-for-ever` | | `StolenKeyTest.aThiefAddsAtMost64Heads…` | Stricter from feature level 1. **None covers a fleet below that level,** where [the limit was deleted](versions.md). The known issues do not say that a thief can then end all links for good. |
| `one-peer-fills-a-depots-heap` | | `LinkMemoryTest` and `UploadStormTest.oneNameHasOnlyAFewLinks` | Each bound is tested alone. **None has a whole depot** meet frames of 40 MiB from one peer. |
| `stolen-train-delays-its-revocation` | | `RevocationStoreTest.aPeerThatSendsABadList…` and `oneNameHasOnlyAFewLinks` | **No.** They test the two defences. None times a revocation, a token's removal or an honest write during a flood. |
| `misordered-block-keeps-trains-behind` | | `ForgeryTest.aBlockIsRefusedIfAClockOpensBeforeItsParentsWrite` | Yes. The block must be refused. |
| `export-behind-a-proxy-is-cut-short` | Its proxy drops `Tideline-State`, so the command fails at once and deletes its partial file. The script raced with that, between listing the file and asking for its size. | `HttpServiceTest.withoutChunksAStreamThatFails…`, `CutAnswersTest.noPartOfAnExportPassesForTheWhole` and `OutputFileTest` | Yes, in three parts. A copy of the script that passes the header on reached its case five times of five, and each export failed and left no file. |

## Not judged

I ran no `*IT` class, no history and no planted bug. I read new scripted tests only where they replace old ones.

# Verdicts on the changes from e3b0f692 to 792b18f9

These are by the same model. **I reject no new change. Five of the seven rejections are cured, and two are cured in part.**

| rejection | now |
|---|---|
| A write outside the scope ranks too low. | Cured, in the product and in `StampAudit`. `OutsideRankTest` passes unchanged. |
| No random run has scopes. | Cured. Every fourth seed has them. Those seeds had other fleets before, and are never mixed, so the suite runs about a quarter fewer mixed fleets. |
| The operator wipes a stranded train. | **In part.** It now follows the status and the runbook, and a false `stranded` fails the run. But it takes the train's word that nothing is left to upload, and the check for lost writes is then off. It should demand that a depot keeps each of the train's own parcels. Only `StrandedWriterTest` checks that, for one write. |
| `Clients` and `Convergence` | Cured. The wanted scope is still the replica's own word, so only scripted tests and histories catch a forgotten change. |
| Every blind reset is excused. | Cured. |
| Counters get no fresh seeds. | **In part.** They now do, and three of the five failed seeds are recorded. Nothing runs `--store --counters`. |
| Old histories have new workloads. | Cured. |

| change | verdict |
|---|---|
| A depot may get `accept-loss` again after a stranded train is replaced. | Accepted. The runbook says so, and the limit stands in every other run. |
| `ForkFound` is a false alarm in a run with no revert and no replaced disk. `CheckedWritePreparer` demands an empty list outside a scope. | Stricter. |
| `ForksTest.aRepairMendsARecordThatNoMessageCouldHold` is now two tests. | As strict. The old story keeps its demand on the records, and a new one needs the repair. |
| The oracle's four tightened rules, in [checker.md](checker.md#scopes-counters-and-mirrors) | Stricter. |
| D44 skips a read that began before the damage (run 18013). | Accepted. The old rule could demand a write that was confirmed after the read began. The bound at the read's start still holds. |
| A scoped train may be full after a full replica's backup (run 18014), and may cut its log on becoming full (run 18023). | Accepted. The old rules demanded what the design forbids, and both excuses end when the fleet is at rest. |
| A restoring replica's 503 to an increment is counted apart, as `B14-counter`. This is in no author's list. | Accepted, since it is reported and is a known issue. It is a refused write against promise 5, with no proof. |
| `PostgresMirrorIT`, `SpareStoreTest`, `SyncedCopy`, `FileCheck` and `InputMultiplier` | As strict, or stricter. |

I did not judge the new `history_counters.py` and `history_mirrors.py`.

# Verdicts on the changes after 792b18f9, and on three loosened rules

These are by another model that wrote none of the code. I only read, and ran nothing. **All three old rules were wrong, but two replacements excuse too much.** So I disagree with the verdict above that both excuses end at rest. No run is known to have hidden a bug in these gaps.

| rule in [checker.md](checker.md#scopes-counters-and-mirrors) | was the old rule wrong? | is the new rule as strict? | the repair |
|---|---|---|---|
| D47 is skipped on a train that may have become full (run 18023). | Yes. `ScopeChanges.becomeFull` must raise the cutoff, once. | **No. Rejected.** Any number of early cuts pass until the next rest, while an install excuses only the writes before it. `may_have_become_full` is also true after a full replica's backup, and after any lost disk of a train that was ever full. That last excuse outlasts rests, until a change of scope is answered. | Record when the status first shows every record held, and treat that as an install. |
| A scoped train may be full after a full replica's backup (run 18014). | Yes. The manual has a full train wait before it narrows. | **No. Rejected.** A later wipe or lost outbox revives that temporary span with no end, so S2 and S4 pass a train that forgets its scope and stays full at rest. Also, `elsewhere` counts the train's map as a copy until the next rest, even after it has narrowed. That can hide a false confirmation (D2). | Revive only scopes that were given or asked for. Count the map only while the status shows every record held. |
| D44 skips a read that began before the damage (run 18013). | Yes. It demanded writes that were confirmed after the read began. | Accepted. `vouched_at` still bounds the read from its start. One small gap remains: that bound is emptied by `lose-outbox`, so a read that spans a later damage is not held by D44 to writes from before the outbox was lost. | Use `confirmed` as it was when the read began. |

| change | verdict |
|---|---|
| Only the spoilers for counters and mirrors run the further checks. This is in no author's list. | As strict. Each spoiler must still break its own promise, and fewer checks can only make that harder. |
| `BecomingScopedTest`, `StrandedWideningTest`, two cases in `ForkOrderTest` and one in `OwnWritesProofTest` | They replace nothing. `StrandedWideningTest` checks states only, and not what becomes of the train's write. |
| `write-outside-a-scope-inherits-a-wrong-clock` | It is new, and demands the right value. It ignores gcc's exit code, so it would print `ok` if the wrong clock failed to build. |
| `SlowCatchUpTest` | It is new, and fails if the train catches up too soon to reach its case. |

No simulator audit, simulated operator or code in `lab` changed from 792b18f9 to c4e1a05c, and no existing Java test case was altered.
