# Verdicts on the checks changed since 7becd0a9

A model that wrote none of the changes judged them, up to a0dd15d9. It judged by reading, except where a row says that it ran something.

## The four audits, against d8a37b6d

| Check | Verdict | Why |
|---|---|---|
| `FreshnessAudit` | Stricter | It is the same without clones. With them it skips only their links, and not the whole run. |
| `RollCallAudit` | Stricter | Each new excuse needs a rollback, an accepted loss, a clone, a retirement or an old release, and each of those used to turn the audit off. |
| `OutboxAudit`, after `accept-loss` | Stricter | It excuses only the writes that were given up, and no longer every fall of the map and every dropped parcel. |
| `OutboxAudit.checkState` | Looser, but it hides no fault | A write that was given up and then returns may be logged before it is readable, like any new one. |
| `OutboxAudit`, dropped parcels | Looser, but it hides no fault | A parcel may go if the same outbox or log has its writes in another parcel, or as reissued copies. |
| `StateAudit`, first maps and restoring depots | Stricter | A first map has no grace, and no train may be `current` at a restoring depot. |
| `StateAudit`, a third depot's backlog | Looser, but it hides no fault | Only writes that their holder has since lost are left out. |
| `StateAudit`, a retired name's own writes | **Looser,** as promise D60 is | A retired name need not be `restoring` for its old disk's writes that a train brings. No random run retires an honest member, so only scripted tests have this excuse. |
| `StateAudit`, lapsed debts | **Was weaker, and is strict again** | Damage that a test aims at a log had come to end every wait for the damaged replica's writes, though it may take nothing. A peer that stopped waiting would have passed. The scripted tests with such damage pass without that excuse. No random run had it. |

## Changes before 7becd0a9 that had no verdict

| Check | Commit | Verdict | Why |
|---|---|---|---|
| `Machine.restartWithoutStore` | bdaa4e6e | Stricter | The restart is the same, and it no longer excuses a lost write. |
| `Revert.deleteFirst` | 6780a651 | As strict | Another machine may make the delete. The old callers and the demands are unchanged. |
| `Forger`, `DefinedTwiceTest` | 52f5eb36 | As strict | The thief repeats its offer in place of a sleep. No assertion changed. |

## Changes since 7becd0a9

| Check | Verdict | Why |
|---|---|---|
| Two cases of `RollCallTest` (N415) | Sound, at a cost in availability. The old ones were wrong. | They demanded what D22 forbids. They now demand the exact wait, and that the trains still get every write or become `current` afterwards. |
| `trains-are-current-at-a-restoring-depot`, deleted | Sound, with a gap | `RollCallTest` and `StateAudit` make its demand, but not on real processes or with TLS. |
| `sent-salvage-gives-way-to-a-forged-snapshot` | Sound | The modes that were mended keep their steps, but CI runs only `crash`. `StolenKeyTest` has the clean stop, without the full disk. |
| `spoil_manifest`, in three scripts | Stricter | The damage now always reaches the file in use. |
| `audit/known/run` | Stricter | A mended bug's script can fail CI. One that misses its case or times out is only listed. |
| `value-outlives-the-destroyed-write-that-replaced-it`, `RecoveryFromDamageTest.butItLeavesAValue…` | Stricter | A deleted record must now stay deleted. The mode `twice` is new. |
| `KeptWrites` | Sound. The old one was wrong. | More writes can count as stranded, but only behind a part of their true past that no disk has. |
| `StorageAudit`, `SimulatedProcess` | As strict | The log is also read before the replica opens, and every check still follows. |
| `DiskImage.restoredFromBackupOf` | As strict | It calls the code that a real backup and restore now call. |
| `VirtualLoop`, `VirtualNetwork`, `Socket` | As strict | The moving clock and the rewriting of frames are off unless a test asks for them. |
| `ReceiptFileTest`, `ReceiptsTest`, `KeptReceiptsTest` | Stricter | No receipt may be lost to one damaged copy. The last refuses both copies, to keep its case. |
| `OwedRemovalsTest.twoPasts…` | As strict | Both pasts end with a put, and must still leave the same record. |
| `OwedRemovalsTest.aFeedNeverShows…` | As exact, for the new rule | The case is newer than 7becd0a9, and follows 0ba22e73. |
| The strict history's `star` | As strict | Its two neighbours now list each other, and so link. |
| The strict history's judge, after damage (cbd0cf20) | **Looser.** The old one was wrong. | A refilling replica's map rightly shrinks (B16). Its reads, and its first map in another state, are checked as before. The excuse covers any later `restoring` of a disk that was once damaged, and could end with the refill. Clocks of removals are ordered by a feed's evidence. |
| `RollCallTest.evenIfThatTrainSpeaksVersion6`, `EarlierBuild` | **Expected to fail,** as W24 is open | The case came with a fix that a0dd15d9 undid. Its steps and its demand are unchanged. |
| Five cases that were expected to fail (N320, N418, N421, N471, N480) | Stricter | They must now pass, with the same steps. |
| `BlindWritesTest`, `StolenKeyTest`, `StolenTrainTest`, `RefusedSectorIT`, `OutboxFilesTest`, `LossAuditTest`, the clients' cut exports | As strict | Steps moved into helpers, or follow new signatures and headers. No assertion was cut. |

The same model wrote the change that ends the excuse for aimed damage, and nobody else has judged it.
