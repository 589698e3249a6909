# Verdicts on the checks changed since dee485f8

A model that wrote none of the changes judged them, up to 3e23cc8d. It judged by reading, except where a row says that it ran something.

| Check | Commit or bug | Verdict | Why |
|---|---|---|---|
| `Nemesis.cloneDisk`, `Machine.replaceStoreWhenGivenUp` | f4a782c6 | **Weaker in part.** The old one was wrong about the store. | A server does replace it. But those failures were the only sign that a cloned original saves its writes twice, which can undo a delete (N375). That is a known issue with no test. The listener is also added when no clone is made, and lasts for the whole run. It goes through `loseStore`, so `LossAudit` blames a fault for whatever that store alone held. Add it only for a real clone, and require that it destroys nothing. |
| `sent-salvage-gives-way-to-a-forged-snapshot` | W46 | **Weaker.** The old control was right. | It required that a restarted train lose nothing. That case now loses 2,000 records and is expected to fail, and the new control has no forgery. W46 says that d8a37b6d loses them too, and that the change which caused this has not been traced. The longer limit belongs to the set-up. |
| `retry-on-a-linked-new-disk-is-saved-twice`, deleted | d3559f2c | **Weaker in part.** | `SharedReceiptsTest` keeps the replaced keeper and the slow link, but has no case for a key that the previous release made. That mode, `--upgraded`, was run once from d8a37b6d and passes, but nothing guards it. |
| `three-alerts-have-nothing-to-fire-on`, deleted | de253628 | Sound, with a gap | Its third case never passed, and asked more than the new rule needs. `MendedDamageTest` checks the series and their dates. The rules are checked only by `promtool`, which CI does not run. |
| `RecoveryFromDamageTest.discardStranded`, `SalvageModelTest.printed` | bdba4b5a and earlier | **Narrower.** The assertions are as strict. | `salvage` now leaves parked writes to `accept-loss`, so these cases need a second fault to reach printing. Every caller of `printed()` gets it, so their original, ordinary fault is no longer checked with the same outcomes. `andDoesIfAcceptLossReissuesSomeOfThem` and `AcceptLossTest` cover part of that. Run each case both ways. |
| `ReplacementTest.anEmptyDepotTakesWritesBeforeItHasLinked` | ebff4186 | Sound, at a cost in availability. The old one was wrong. | It demanded a false `current` (N15). Others may now be `catching-up` for 2 s at most, and a second case still allows no disturbance. |
| `RollCallTest.aNeighbourThatIsNotListed…` | 80f37d4c | Sound, at a cost in availability. The old one was wrong. | It demanded `current` in a state that the depot cannot tell from N414's, and the next case now demands the wait. But its neighbour now has no neighbours at all, so it does not show that one with `auto` is let off, and its name says more than it tests. |
| `RollCallTest`'s scrapped trains, `AwaitedDepotsTest.orRevokedAndThenRetired` | 9b6d962d, 46159dce | As strict, for the new rules | The old rules gave the wrong answers of N281 and N280. The tests demand the exact longer wait, and its end. |
| `WaysOutTest`'s second retirement | 3d0948b7 | Sound | It allows only a wait for depot-4 that stood before the first retirement, and now demands that depot-1 is awaited and then let off. It takes the product's word that the other wait is due. |
| `DefinedTwiceTest`'s sleep | bdba4b5a | As strict, but **it depends on timing.** | Only the set-up changed, and a snapshot is still demanded. The sleep leaves one second to spare, so a busy machine can fail it. The thief should offer until it is answered, as `Forger.sendSnapshotOf` does. |
| `StolenKeyTest.unsignedWritesAreTakenOnly…` | 66e0f66d | Sound. The old one was wrong. | It used a second key, and so demanded N360. `SignedRelayTest.aWaiverDoesNotPassToAnotherKey…` demands the opposite, though not with real certificates. |
| `thiefs-delete-reaches-into-a-tunnel` | 66e0f66d | Sound | The final demand is unchanged, and holding the delete back is the fix. The first mode would also pass if the block were refused for another reason, but `--control` must still be taken, and `StolenKeyTest` has controls in CI. |
| `WireTap`, `Fleet.writesBeforeRetirementOf` | 5928c6ed | **A new excuse,** with good cause | A retired name need not be `restoring` for its old disk's writes that a train brings (N31). It covers only writes from before the retirement, and ends once the name has linked while holding them. |
| `Machine.limitDisk` | e8920ac0 | No older run is weaker. | With the small disks of `--wider`, every refusal is excused for the whole run, so those runs do not check promise 5. |
| `KeptWrites` counts only synced parcels | 45ac14e2 | Sound | A parcel whose fsync failed is no second copy. N320 mends the confirmation of one. |
| `OutboxAudit`, `StateAudit`, `RollCallAudit`, `FreshnessAudit`, `PeerClaims`, `Ledger`, `Convergence`, `FaultsUnderLoad` | several | Stricter | Excuses for a whole fleet now name writes or members. A first map has no grace, and every run accounts for its losses. An excuse for printed parcels came and went. |
| `Operator`, `OperatorTest`, the deleted `StuckParcels` | several | Stricter | A command needs a write that a fault destroyed, and is not repeated for the same loss. The cases of N90 and N91 must now pass. |
| `Revert`, `DiskImage`, the rest of `Nemesis` and `Machine` | several | As strict, or stricter | Deleted records must stay deleted. The usual faults are unchanged, and the new ones come only with `--wider`. `MemoryInstaller` ignores the check of tombstones, which `StolenKeyTest` covers. |
| `BlindTwinTest`, the store's `Model`, `OwnConflictsTest`, `FirstMapTest`, `StoreCrashTest`, `MendedDamageTest`, `OutboxAuditTest`, `SalvageCommandIT` | several | Stricter | N2's exemptions are gone, and the others gain assertions. |
| `AcceptLossTest.theyAreReissuedThough…`, the waits after `accept-loss` in `RecoveryFromDamageTest`, `SignedRelayTest`'s waiver | several | As strict, for the new rules | The same records must arrive, now without an import or by `--trust`. They may become readable later, but the copies must be saved before the originals go. |
| `OpenForksTest`, now in `OldForksTest` and `RememberedForksTest` | 8b4dea73, 5855d6f6 | Stricter | One case was rewritten as it moved, so the old class was run without its expected failures. Both cases pass. |
| `LastingTargetsTest`, `OnlyCopiesTest`, `ReplacedKeyTest` | several | Stricter | Expected failures must now pass. |
| The other 20 scripts deleted from `audit/known` | several | Sound, as far as was checked | The journal names a test for each. They were not compared line by line, and most replace real processes with simulated or in-process ones. |
| The two salvage scripts that delete `list-copy`, `retry-after-a-restore…`, `live-copy-put-back…` | several | As strict | They follow what is left of each bug, with the same final demand. |
| Other fixtures, generators and specimens | several | As strict | They follow new signatures, or damage both copies of the signed maps. |

## What was done about them

These changes have not been judged again.

- A store that a replica gives up by itself no longer counts as a fault, so it excuses no lost write.
- `DefinedTwiceTest`'s thief repeats its offer, and the sleep is gone.
- The other weaknesses remain.
