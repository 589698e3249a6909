# Verdicts on the checks changed since aee9440a

A model that wrote none of the product's code judged these by reading, and by the runs in [the record of checks](../checks/since-aee9440a.md).

## Left over from before aee9440a

| check | commit | verdict |
|---|---|---|
| `OpenApiIT` tries a user with no ranges, and not the `read` token, where a call's 403 is `BeyondRanges`. | 58ea5008 | It is as strict. None of those 16 calls had a 403 in 0.4.0, and every call that had one is still tried with the `read` token. |
| `SalvagedAuthorTest` tests the printer and the copy apart, and `UsersInAFleetTest` no longer imports a change to users at a depot. | bacc5f68 | They are weaker, and the gap hid a bug. Followed through a real import, a write keeps its user, and a depot's removal of a user holds. But a train refused its own file, which is [N780](../bugs/N780-salvaged-users-stop-a-trains-import.md). That bug's script now covers the whole path on a train. |
| `SignedRelayTest` lost the case of two wiped depots that are refilled within 18 s. | aee9440a | Accepted. The case came with the shorter wait in 7034a53f, demanded only that wait, and went with it. The missed minute that it cured is listed as open, and the patch keeps the case. |

## An objection

| check | commit | objection | outcome |
|---|---|---|---|
| The upgrade story waits for a feature level of 3 or more. | 8d967f72 | It would no longer wait for the new levels, and its comparison still wanted exactly 3. | It now demands level 5, the highest. |

## Weaker, by a change that the manual states

| check | commit | what is no longer demanded |
|---|---|---|
| The simulated operator gives `--trust` while replicas still differ. | 4dd1a220 | A write that `accept-loss` freed at a train need not reach the depots unaided. The step follows only the operator's own command, happens once for each depot and train, and earns no more time. A test demands that nothing else gets this help. |
| `LossAudit` takes no settled write on a scoped train for a copy. | 33371370 and before | A write may go once every full replica has lost it, even if its scoped writer still has it. The known issues say so. With one depot and no full train, one lost disk is enough, as we saw on real processes. Unsettled writes count as before. |
| The operator gives a stranded train an empty folder. | 33371370, 34e14091 | Such a train need not converge unaided. The ledger must show that a fault destroyed what it has seen, the train must say so within 120 s, and the wipe must destroy no unsettled write. The operator's commands are not the manual's word for word, so this did not find [N782](../bugs/N782-stranded-train-stays-restoring.md). |
| `Revert.isExactOrSaysWhy` lets one increment from before a revert count twice. | 8d967f72 | The sum need not be exact if a conflict shows another, which [W70](../bugs/W70-forked-counter-has-no-exact-sum.md) proves unavoidable once the logs are gone. The check is new, and looser than that proof: it does not ask whether the logs were gone, and the other sum need only have nothing twice. |
| Random runs with files have no cloned disks. | e421c8eb | These runs are new, and the others are unchanged. So nothing tests files beside two live copies of one replica. |

## As strict, or stricter

| check | commit | why |
|---|---|---|
| `StorageAudit`, `Convergence` and `Revert` for scoped trains | 73f20886, ba2aa866 | A slice must have exactly its scope's rows, and cover only settled writes. A train's records must equal a full replica's within the scope. Full replicas are judged as before. |
| `MemoryInstaller` counts the writes that a tail of slices covers. | d7c95892 | The install still checks the records against them. |
| `SignedRelayTest` has its case of two wiped depots again. | b5b7aaa6 | It came back with the shorter wait. |
| `audit/known/run` sets a regression script up again if it misses its case. | c9192deb | A miss used to pass, and now fails after three tries. A script that fails is never repeated. |
| `Clients.onSaved` compares only plain fields, and takes a wrong type in one collection. | 8d967f72 | Only counters make other fields or that error, and their sums are judged apart. |
| `Nemesis.slowLane` leaves out the lane for files unless its victim has some. | e421c8eb | Earlier seeds draw what they drew. |
| `Revert` counts its first increments again if they were answered under another clock. | 2f8dfd6d | Their tags show that they are new writes, and the sum must then have them exactly once more. |
| `RigIT` also runs with scoped trains. | 70b37f02 | It keeps the run without them. |
| `SlicesTest` bounds live slices by heartbeats, and `LinkFramesTest` reads a longer length. | 94e33e74, 6b2d0b81 | The first follows the new schedule, and adds a demand. The second follows the larger greeting. |
| The clients' lists of calls that need no method gain the update. | 8d967f72 | An update goes as a batch of one, as the other writes do. |

We took the authors' word for the changes to `LayeringTest`, `ScopedReplicaTest` and the two ported tests of files, which are no older fault tests.

## The judge's own changes

No second judge has read these. They are in e92843dd and aba2c91b, and a run with no scoped train is judged as before.

| check | change |
|---|---|
| `strict-history/run` | It excuses the documented 421 and 503 of a scoped train, and lets that train's feed skip writes outside its scope. A write outside the scope may remove only its own clock's values, or older ones if it is `latest`. |
| `strict-history/applications` | It now takes power cuts and full disks, and excuses a 507 only while the disk was full. |

## A second judge of the outside checks

Another model read the excuses that `audit/strict-history` gained, and the simulator's audits since 7f750409. It ran nothing, and did not reach the rules for counters, files and blind writes in full, nor `backlogs`.

| change | verdict |
|---|---|
| 421 outside a scope, 503 while `restoring`, and 507 on a full disk | They match the manual. |
| A TypeScript test waits until its new train is `current` (c23baa0b). | Its assertions are unchanged, and it avoids a documented 503. |
| `may_await_ranges` | **Wider than the manual,** and [narrowed since](since-42294490.md). It excuses a 503 until the fleet's next rest, even once the train holds its ranges. |
| `may_be_fetching` | **Wider than the manual,** and [narrowed since](since-42294490.md). After one change of scope, any write within it may answer `outside` for the rest of the run. |
| `Model.damaged` | It counts a disk whose scope has changed as damaged for good. What that excuses was not traced. |
| `StateAudit` excuses stragglers' writes. | It did not ask whether the fleet was large, as the manual does. It now does. |
