# Verdicts on the fault tests changed from d8a37b6d to ccb201b0

These are by a model that wrote none of the code or of its tests. I read the diff, and not only the authors' lists.

**Most replacements are as strict, or stricter. Three are rejected.** One hides a lost write, and another hides replicas that differ.

## Rejected

| change | what it hides | evidence |
|---|---|---|
| `SalvagedLinesTest.noLineRemovesAWriteThatHasYetToArrive…` lost its assertion that the train keeps its clock. | **A lost write.** An imported line whose `replaces` has a wrong tick is taken, and removes what an offline train later saves in that record. The author's list says so, but bad input must change nothing. | [MadeUpLineTest](MadeUpLineTest.java) passes on d8a37b6d, and fails on a93b683f. |
| `Nemesis.repairsAnyFork` keeps reverts of depots and neighbours out of every fleet that reclaims, as fleets do by default. | **Replicas that differ, and say `current`.** It is no narrower than d8a37b6d. But the limit was added after [5 of 500 runs failed](../fork-repair.md#wrong-guesses), and the test was not wrong. | On a93b683f I made that method ask only for the link version. Of `--reverts` seeds 1 to 450, seed 289 then ends with "a minute after healing, replicas differ". It passes with the limit. |
| `Nemesis` reverts each machine once. It had no limit. | Nothing that I could show. If a second revert rightly takes back an unsent repair, the fault should wait until that has been delivered. | With the old case allowed again, 200 seeds of `--reverts` and 150 plain ones pass. |

## Broken

`NeighboursTest.withCertificatesAWriteThatOnlyACoachsStoreHas…` fails on a93b683f, since `accept-loss` no longer waives signatures. It passes if each receiver trusts the train before it.

## Weaker on purpose

I accept these, but none is as strict.

| change | what is given up |
|---|---|
| Four scripted tests and the history check now demand that a wiped replica waits for an address that has never answered. | They assert a stall that needs an operator, where the design says that nobody waits for an address. It prevents a wrong answer, and each test shows that only that replica's reads wait. So C39 is partly back, and the known issues should list it. |
| `Operator` trusts a train of which a depot complains. | It trusts *any* honest train once *some* train has accepted a loss. That could hide an unrelated train that cannot prove its writes. It should ask that the train holds writes which `accept-loss` freed. If it is extended to parked deletes, it should ask that what they remove is on no disk. |
| `Convergence` gives differing replicas a new minute after each command. | The old check was wrong, since a command frees writes. Commands are bounded, and a run that destroys no data gets none. |
| The scrub's alarm is allowed after a revert. | Any range that spans the forked collection is excused, which may be the whole of a small store. The ledger still checks every other record exactly. With the old ban, 150 plain seeds pass. |
| `FileConvergence` retires thieves, and expects no reclaiming while any write is parked. | Both follow the documented rule, and reading and keeping are checked as before. A revoked thief's delete stays parked for good, and I did not find out whether that stops reclaiming for good. |
| `sent-salvage-gives-way-to-a-forged-snapshot` became `forged-snapshot-claims-unconfirmed-writes`. | The full disk is gone. The loss itself is still listed, and has a script. |

## As strict, or stricter

- `Operator` runs `accept-loss` once for each replica, and only for what no parcel can supply. `OutboxAudit` looks more often. `RollCallAudit` excuses writes, and no longer whole runs.
- `StateAudit` judges the same exemption later. The old audit was wrong for a holder that is wiped just after a heartbeat. The same 150 seeds pass with the old one.
- The forgeries. `tryAt` waits 8 s and a map counts after 20, so the bad maps bite only at a fleet's only depot. I planted `train-signs-for-others`, and that test caught it three times of three. No test retired the depot that had signed, which is [a real hole](../checks/proofs.md#preventable).
- `SignedRelayTest`, `StolenKeyTest`, `Forger`, `FeatureLevelTest`, `ForksTest`, `BlindTwinTest`, `StoreFaultTest`, `StoreReplacementTest`, `ReissueTest`, `ListedRowsTest`, `RosterTest` and `BoundsTest`.
- `SalvageModelTest`, `SalvageOfReclaimedTest` and `RecoveryFromDamageTest`. The tests of notes went with the notes, and `OldCopyNotesTest` has both old cases.
- `OfflineTest`, and the neighbour in `RollCallTest`, whose old set-ups were wrong.
- The other scripts of `audit/known`. Each old case is now a control or a test. The one-way link's test asserts that the store is kept, where the script counted refused reads.

## In no list

| change | verdict |
|---|---|
| `WireTap` lets a stream for a spare store carry writes that the requester holds. | Accepted, since that store holds none. |
| `Revert` no longer waits for the answers of a dead process. | Accepted. Only saved writes were ever demanded. |
| `OpenApiIT` tries a read token only where 403 means a weak token. | Accepted, since reads can now get 403 too. |
| Random runs with files have no clones and no old releases. | They are new, so nothing is lost, but neither is covered. |

## Not judged

- I ran no script of `audit/`, no `*IT` class, and none of the new planted bugs.
- I read new tests only where they replace old ones.
- The ledger leaves the forked collection out, and a random revert writes each of its records once. So no random run has two sets that write one field.

# Verdicts on the changes from ccb201b0 to e4b1e05c

These are by another model that wrote none of the code or of its tests, on 8 January 2027. I read the diff of every changed test, audit, oracle and script.

**I reject none. The three changes that were rejected above are cured, and the broken test passes.**

## The rejected changes

| change | now | evidence |
|---|---|---|
| `SalvagedLinesTest` | The assertion is back, and three mistyped lines must get 400. The checksum stops slips, and not an admin who computes a new one. | It passes, and so does [MadeUpLineTest](MadeUpLineTest.java), unchanged. |
| No reverts of depots or neighbours in fleets that reclaim | The limit is gone, and so is the fast scrub that those runs were given. It stays for mixed fleets. | `--reverts` seeds 1 to 300 pass on 0a6d424c, with 325 forks. Seed 289 failed again on a93b683f, and passes on b73af41f with the same fault code. Seeds shift, so that alone proves little. |
| One revert for each machine | The limit is gone. A revert now also waits until its writer shows the first set. That is right, since it would otherwise destroy the only copy, and a wait that never ends fails the run. | The same 300 seeds. |

## The other changes

| change | verdict |
|---|---|
| `RotTest` ([rot.md](rot.md)) | As strict. I added an assertion that the damaged store cannot export 2,001 records, and it held. So the new wait does need the refill. |
| `StoreReplacementTest`, `StoreFaultTest`, `BlindTwinTest` and `SnapshotRoomTest` ([blind.md](blind.md)) | As strict, or stricter. Every old assertion stands. |
| The two scripts in blind.md | Accepted. The old conflict is now the control. The one-way link's test demands that the store is kept for 60 s, but reads nothing from it. |
| `StampAudit` | As strict. It still allows one stamp. It restates the new rule, so only `FarAheadStampsTest` checks that the rule is right. |
| `Operator` | It now trusts a train only for writes that `accept-loss` freed, as was asked above. It also trusts the writer of a parked removal, but only one that plain `accept-loss` used to admit. |
| `StolenTrain`, and the planted patches | As strict. The random thief's map calls every write settled, which is the stronger attack. Every patch applies. |
| `NeighboursTest.withCertificatesAWrite…` | As strict. It still demands the refusal, and then names the train. |
| The history oracle ([checker.md](checker.md#files-and-users)) | As strict for every old workload. With users, a restoring replica's 503 to a user's write is counted apart. That is a refused write against promise 5, but it is reported, and the known issues list it. |
| `FileCallsTest` | Stricter. |
| `RollCallAudit`, which I read before it landed | Weaker in one case, and accepted. A wiped only depot that has met only trains of 0.3.0 need show only what they hold. The old audit demanded what W24 proves impossible. Any other link restores the full demand. |

## In no list

| change | verdict |
|---|---|
| `UsersTest` and `EveryRouteTest`: a read `within=scope` of a forbidden collection is empty, where it got 403. | Accepted. The test now puts a record there, and demands that it is not shown. |
| `FileRightsTest`: a large write may copy a new upload. | Accepted. The 413 is still demanded where a search is needed. |
| `RevocationStoreTest` lost an assertion. | Accepted. It tested a method that nothing called. |
| `salvaged-store-forgets-its-reclaimed-deletes` passes `--doubtful`. | Accepted. Its demand is the same. |

I ran no script of `audit/`, no `*IT` class and no planted bug.
