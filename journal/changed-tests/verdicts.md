# Verdicts on the changed fault tests

These are by a model that wrote none of the code or of its tests. They cover 2329f324 to c3444917.

**Most replacements are as strict, or differ as the design intends. Some are not.** One hid a lost write, which is now mended. Two hide wrong
answers that 2329f324 did not give, one hides a stall, and the simulated operator can hide others.

## Method

I read the diff, and not only the authors' lists. I then ran the old text of 27 scripted classes against the new code, without the assertions
about the wording of waits. Of 1,052 runs 304 failed, and I looked for the reason of each failing test. Where a promise had no test left, I wrote
the case again. Those that pass are in the suite. Those that failed are now in `BlindStampsTest`, `BlindWritesTest` and `OnlyCopiesTest`, where those that still fail are marked as expected to.

## Not as strict, and the product fails the old case

| old test | promise | what happens now | status |
|---|---|---|---|
| `FollowUpTest.restoringWaitsForOutlinesThatTheDiskRefusesForAWhile`, replaced by a test in which only one copy is refused | **No lost write** | A start that could not read both copies of an outbox segment deleted them. An acknowledged write was gone, though the disk answered again. | Mended in fb23e695, with tests in `OutboxTest`. I confirmed that such a start now stops. |
| The second assertion of `StoreFaultTest.aLatestWriteOutranks…`, which was cut | **No wrong answer** | One record was written under a clock ten hours ahead. A damaged train's `latest` write to *another* record takes that stamp, and hides what the depot writes five minutes later (`stampDamaged`). It passes on 2329f324, and without the damage. | **Rejected**, since the design does not ask for this. Its author keeps it, because a capped stamp could hide a write behind a value that its writer had seen. It is now listed under W34. |
| `FollowUpTest.aTrainRestoresAgainWhile…`, whose replacement never runs `accept-loss` | **An acknowledged delete holds** | A damaged train deletes a record, and the operator accepts the loss in the tunnel. The record is back everywhere afterwards (`acceptLossInTunnel…`). It passes on 2329f324. | Weaker. It follows from the design's `accept-loss`, and is listed under W34. |
| `NeighboursTest.butOnlyOnceThatParentIsWithItsDepot`, whose replacement asserts the stall | **No stall** | A write that only the live store holds, with the log and outbox lost, never leaves a coach. Its later writes stay parked at the depot (`coachOnlyInStore`). With certificates the same write never leaves a train at its depot either, which says `current` (`trainOnlyInStoreTls`). No wait is named. | **Rejected**, and not among the known issues. The design refuses the snapshot, but sends such writes through `salvage`. I later found that `accept-loss` *on the depot* frees the train. On the coach's parent it frees the later writes, and the first still never leaves. |
| `Operator`, which now accepts a loss wherever something is parked and some replica is restoring | **No stall** | It does not show that the needs are gone, it may run for ever, and each run restarts the 60 s. On 62b3ac68 the damage seeds 140 and 153 *passed* after 13 and 20 runs. Seed 153 wiped no disk and was stuck for over seven minutes. Each run also turns off the check for lost writes. | **Rejected.** It should run once for each replica, and only if no outbox can supply the needs. Only 2 of 104 runs with damage alone needed an operator, so the new check for lost writes does bite. |

## Weaker on purpose

The design says so in each case. I accept them, but none is "as strict".

| old tests | what users lose | what holds the rest |
|---|---|---|
| Five about a wiped depot that waits for an address, `norThatItsDepotHadYetToHearOfIt` and `OfflineTest.thatIsNotRestoring` | A wiped depot says `current` without its own confirmed writes, if only an unrecorded member has them. 2329f324 waited, so this is a choice and not an impossibility. | The replacement had no such writes in it. `UnrecordedMemberTest` now demands that they come back unaided. |
| `BacklogMarksTest`, and three of `BacklogTest` | A disk that cannot even overwrite forgets a backlog (W3). | Most cases were about more than marks. `FullDiskBacklogTest` has them again. |
| `ForgedRetirementTest`, `MapGrowthTest`, thirteen of `DisputedTagsTest`, `whatARevokedTrainHadSent…`, `andNotIfItNamesAWrite…` | Below feature level 1, a revocation no longer undoes what a thief did. Its half-sent snapshot stays staged (`revokedHalfSnapshot`), and an old child's snapshot is installed over an unsent write (`oldChildNamesUnsent`). | `StolenTrainTest` and `StolenKeyTest`, at level 1 only. The control shows that five of the forgeries are real. |
| `StatesTest`, `HandshakeStormTest`, `StateAudit` for trains' maps | A depot says `current` during a train's upload. | `FreshnessAudit`, which is unchanged. |
| Two of `FollowUpTest` about conditional writes | After damage they get 503 even with `allow_partial`. The design is silent on this. | `aConditionalWriteIsRefused…`, and the changelog. |
| `aDamagedTrainDoesNotKeepOutOne…` | A depot takes no train's snapshot while another depot is away and not retired. | The same limit, after a retirement. |
| `anImportShowsThatWhatWasForced…` | Importing a print from a copy saves values twice (W33). | Nothing. |
| Those about link versions 2 to 5, and about going back | Both are gone. | `OldLinksTest`. |

## Sound, but a case had been dropped

All of these pass on the new code, and are in the suite again.

| dropped | restored as |
|---|---|
| Both tests of the old `StolenTrainTest`, which a new file of that name overwrote. No list has them. | `MadeUpPeersTest`. One needs a fleet below level 1. |
| Waits for an upload through resets, a restart and an outage. The old trains had never held those writes, but the replacements had none of these faults. | `DistantUploadTest`, in which the train made them. |
| `whatAListedPeerRetiredStaysRetired`, which has no thief in it. | `WaysOutTest.whatADepotRetiredStaysRetired…` |
| The ring with a depot of the oldest version. | `WaysOutTest.threeWipedDepotsOfARing…`, which now allows no operator. |
| A parent takes an old child's snapshot only once it is with its depot. | `NeighboursTest.aParentTakesTheSnapshotOfAChildOfThePreviousRelease…` |
| The scripts of three closed bugs: a holder that has lost its store, a depot that keeps dropping out, and a dead address with every depot wiped. | `RollCallAmidFaultsTest`. |
| `StateAudit` now gives 5 s to the first map of a depot that is not level. | `BacklogTest.halfABacklogFromADepotThatIsNotLevel…` shows that the backlog still binds. |

## As strict

- `SalvageTest`, `UnsentAfterDamageTest`, `BlindTwinTest`, `OwedRemovalsTest` and the rest of `BlindWritesTest`. Seeds and floors are kept, and several demand more.
- The tests that gained a settling depot or lose their outbox. With the old set-up they fail only because the snapshot or the loss that they wait for no longer happens.
- The rest of `AwaitedUploadsTest`, `RestoringTest`, `TrainWithoutDepotTest`, `AbsentFellowTest` and `SnapshotChainTest`.
- `RandomRunTest` with `CI` set, as `.ci/run` sets it. A developer's run has a sixth of the seeds, and does not check the milestones.
- The scenarios of `audit/run`, and the history oracle's rules for survival.

## Changed after a failed run

| change | verdict |
|---|---|
| `Nemesis` never reverts the train that it keeps crashing. | Accepted. The test was wrong: that loop's restart is dropped at healing, and a train that is being reverted is outside the list that healing starts. |
| The history oracle's `unsure` lasts while the status says `lost-writes`. | Accepted. The product now chooses when it is excused, but the new bounds on all that a disk has vouched for hold throughout. |
| The story of the cut-off depot lets bystanders be behind until the new machine serves. | Accepted, though weaker. A target lasts until its depot is retired or has a new disk. For a retired name it could have ended sooner. |
| The stories retire before they revoke, and record a new machine's disk as empty. | Accepted. That is the runbook's order. |
| `DefinedTwiceTest.anHonestClockKeepsItsName…` asks for the writer's name and not the same tags. | Accepted, since a fork is reissued. |
| The two runbook tests about going back now follow the replacement of a depot. | Accepted. The faults and assertions are the same. |
| A reverted train is repaired at healing, and gets other clients' writes only once it holds the first branch. | Accepted by reading. Otherwise the run made forks that its ledger forbids. So no random run forks a contended record, or reads a forked store before it is replaced. |
| The check's foreign depot has a depot's name, and its upgrade gives `--role depot`. | Accepted. Both were errors of set-up, and the upgrade now also demands that the feature level rises. |
| `upgrade.rig` no longer goes back. | Accepted. It also lost the cut and the kills that went with those steps. |

## Smaller points

- `RollCallAudit` checked something in only 19 of 300 protocol seeds and 3 of 150 damage seeds. One revocation, damaged log or `accept-loss` turns it off for the whole run.
- `RollCallTest` asserts that this audit ran in one test. It used to in most, and the list says otherwise. Their own assertions remain.
- `Convergence` allows parked parcels at the end of any run with damage.
- `StateAudit` was loosened for a holder that has lost its disk, and for clones. Both follow from the rule on targets.
- The 60 s after healing begin only once a revert has been seen through.
- The history oracle takes *any* parked write for a peer's confirmation. Its operator counts harms since the start of the run, so it is not only stricter.
- `TightDiskTest`, `CompactionTest` and `BoundsTest` wait for an empty outbox. A handshake just after 500 restarts is no longer bounded by any test.
- `aWriteThatAFullDiskRefused…` steps by 400 bytes where it stepped by 60, which no list says. It also passes in steps of 60.
- `evenThoseThatMayHaveBeenSentFromSalvage` lost its fault before it was deleted.

## Not judged

- Changes to the server's tests, the `*IT` classes and `audit/` were judged by reading. I did not run them.
- Of the scripts that left `audit/known` I ran three on real processes, and they pass: `disputed-patch-outlives-a-delete-on-its-writer reverted`, `rolled-back-train-brings-back-a-deleted-record` and `salvage-printed-from-a-copy-is-applied-twice`. For the rest I take their authors' word, and I did not read the seven about forged snapshots and false depots.
- I found no successor with the same faults for the first and last of those three, nor for `restart-after-sending-keeps-salvage-in-the-way` and `disk-that-takes-no-change-brings-back-deleted-records`. I wrote none.
- I did not plant the bugs of `lab/planted`, so I do not know that the ported ones are caught.
- In the tests of `store`, `query`, `base`, the Java client and the benchmarks I only skimmed the removed lines. I did not read those of the TypeScript client, `audit/mongodb` or `PROMISES.md`.
