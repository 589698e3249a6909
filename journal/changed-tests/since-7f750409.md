# Verdicts on the checks changed since 7f750409

A model that wrote none of the product's code judged these by reading, up to faa4f3f0. It ran only the real-process checks that [the record of runs](../checks/since-7f750409.md) lists.

## Objections, all met

| check | commit | objection | outcome |
|---|---|---|---|
| `StateAudit`, `PeerClaims` and `FreshnessAudit` excuse a straggler's writes | 9e28fdb8 | The excuse is the documented rule, but the audits took the replica's word for who is a straggler. A bug that named a healthy depot excused itself, and two such bugs had been met. | 72eb9115 demands that the wire tap has seen the peer be late within 32 s. |
| `BlindWritesTest` makes two blind patches in one commit | 3be088f0 | The workload was changed so that the test passed, and the extra conflict that it avoided was not on the list of limits. | 078263a8 lists the case, and keeps the old history as a test that allows only that conflict. |
| `strict_judge.py` excuses a new disk's refusal of a key | b5bd11a3 | The excuse is the documented 503. But a disk that vouched for no time at all could have refused every keyed write, and passed. | db702eef demands that the disk vouches for a key that was first sent to it. |

## Weaker, by a change that the manual states

| check | commit | what is no longer demanded |
|---|---|---|
| `OwedRemovalsTest`, `AcceptLossTest`, `BlindWriteBesideOthersTest`, `RecoveryFromDamageTest` | d5c9f0e6 | A blind write need not remove a value that it may not have replaced. Each test now demands the exact body and the exact conflict. The one removed case demanded the guess that lost a value. |
| `strict_judge.py`, `may_lack_first_try` | b5bd11a3 | A restoring disk may refuse a retry that an earlier disk may have saved. The manual of 0.4.0 already said so. "Saved once across disks" is unchanged. |
| The tests of `accept-loss` and salvage, and the scripts of N3, N30, W33 and W55 | 9ed49a33 | The command need not end while a member is unheard. The tests retire that member or name it in `--without`, and keep their assertions. New cases demand the wait and the refusal of a foreign import. |
| `SignedRelayTest`, `CarriedWritesTest`, `SeededTrainTest`, `LossAcceptedAtATrainTest` | 6fc300eb | A depot need not take carried writes while another depot is away. They demand the old result after a retirement or `--trust`. `SignedRelayTest` and `LossAcceptedAtATrainTest` also demand that nothing is taken before. |
| `OperatorTest`, the loss that is accepted at a train | faa4f3f0 | One command need not be enough. It demands the refusal for 30 s, and the write within 30 s of `--trust`. |
| The simulated `Operator` gives `--trust` | 6fc300eb | A write that was freed at a train need not reach the depots unaided. The step restarts the minute. It is bounded: once for each depot and train, after an `accept-loss`, and only for parked writes that need lost ones. |
| `AwaitedDepotsTest`, `RollCallTest`, `LastingTargetsTest`, `AbsentFellowTest` | 7f6953ca | A new name need not be served while a depot is down, unless it has `--new-name`. |
| The script of N25 | 6fc300eb | A dead depot's last write need not appear before that depot is retired. With the retirement added, it has the same cuts and limit. |
| The script of W3 | f2a94f9f | A train whose first link finds its disk unwritable need not remember that link. It must then be `offline`, and say why. The other mode keeps the old demand. |
| `Convergence.requireRest` waits 30 s longer in a large fleet | 9e28fdb8 | The tree may move while slowness is remembered. The minute of promise 4 is unchanged, and no straggler may be left at rest. |

## As strict, or stricter

| check | commit | why |
|---|---|---|
| The removed tests of link version 6 and of feature levels 0 and 1, and `sent-salvage-gives-way-to-a-forged-snapshot` | 8c7785b7, d2e45767 | The behaviour is gone, and new cases demand the refusal. The simulator's "previous release" is this code speaking version 7, so only real processes can show that 0.4.0 understands this build. |
| `RollCallAudit`, `Operator`, `SimulatedProcess`, `StolenTrain`, `RandomRun` | 8c7785b7 | They lost excuses. |
| `forged-tags-meet-confirmed-writes` | 8c7785b7, 6708cc5b | It no longer needs the forgery to be taken, has a control upload, and still demands all 20 records. |
| `ReceiptWaitTest` (removed), `SharedReceiptsTest`, `EarlyRetryTest`, `KeyedRetriesTest`, `check-exactly` | b5bd11a3 | The wait is gone. Four expected failures must now pass. |
| The script of N33, whose keys now name the disk | b5bd11a3 | It has the same workload, and still demands a 200 for every retry. |
| `Nemesis` and `Revert` | 456f187e | A quarter of the reverts have a signal, and must then reuse no tag. So a quarter fewer reverts exercise the repair of forks. |
| `Convergence.requireRest` watches again after a train has moved back | 459533de | The old check took a documented move for a loop. The moves are bounded, and a window without one is judged as before. |
| `Forgery` has three more values | ca376656 | A fixed seed may draw another forgery. Nothing is excused. |
| `FailedWriteTest`, `SalvagedAuthorTest`, `UsersInAFleetTest` | 582526aa, bacc5f68 | They imported on a replica that now refuses that. The last two were new, and now test the printer, the parser and the copy apart. So no test follows a user's name through a whole import. |
| `UnrecordedMemberTest` and `StoreFaultTest` | read before they were committed | The first keeps its old demand under a wrong `--new-name`, and now also demands the wait. The second demands the 409 of a foreign import, and then the same records. |
| The upgrade story expects feature level 3 | bcd0a64e | It expected the highest level that the status could show. |
| `audit/known/run` | 3a2511c6 | A regression script that times out now fails it. |

D63 and D64 in `PROMISES.md` were reworded for the new release in 8c7785b7, although rows are meant to stay fixed. They are no weaker for that release.

## The judge's own changes

| check | commit | second judge's verdict |
|---|---|---|
| `strict_rig.py` asks for a digest again after the 503 of a damaged block, within the same minute. | 2a8a0075 | Accepted. |
| The clients of `check-bad-depots` outwait a freeze. A write that had timed out was saved after the next one, which the check took for a fall. | 58d09ad7 | Accepted. Only the clients' own timeout grew, so more of their writes have a known outcome. |

## Not landed

`attempts/large-random-fleets.patch` draws only meshes and stars for its usual seeds, after a chain of 13 depots missed the minute. That narrows a workload to avoid a real miss of promise 4. It should land only with that miss in the known issues and a test that is expected to fail.
