# Verdicts on the checks changed since d8a37b6d

A model that wrote none of the changes judged them by reading, up to c10dfae3, and ran nothing.

| Check | Commit | Verdict | Why |
|---|---|---|---|
| `BlindTwinTest` | 2f19c421 | **Weaker.** The old one was right. | Seed 944 showed a real loss (N2), and is now expected to fail. The exemption covers every value of the train in a field that the batch names, hidden or not. That includes the blind write's own new value, so a removal that erased it would pass. d8a37b6d caught that, so N2's "as it did in d8a37b6d" is too kind. Exempt only values in `pasts.get(write)`, in that write's fields. |
| `Operator` repeats `accept-loss` at a depot | d574131d | **Weaker.** The old one was right. | It failed on a product fault (N90). The new listener acts while replicas differ, which `Convergence` says no operator does, and the command excuses that depot's outbox losses. It is narrow, follows the runbook and moves no deadline. But only a scripted expected failure now shows N90. |
| `Operator` revokes a linked thief first | d574131d | **Weaker.** The old one was right. | It showed a forgery getting in (N91). Random seeds no longer run the command beside a linked thief, so they find neither this nor its relatives. The runbook says to revoke a stolen train, but a real operator may not know of one. A scripted expected failure remains. |
| `Convergence.require` | a55130d8 | **Weaker in part.** The old one was wrong. | Writes freed late had no time to spread. Earlier writes keep their deadline, and `ConvergenceTest` holds both limits. But every command gives a new minute to all that is logged after it, bounded only by the seed limit. A loop of commands and copies like N4's used to fail, and now passes if it ends. Bound the commands, or fail a second copy of a write. |
| `history_oracle.py`, `certainly_replaces` | f4ea8e61 | **Weaker than needed.** The old one was wrong. | It demanded N2's erasure. But `may_be_hidden` accepts any concurrent rival, even one that the writer cannot have held, as in a tunnel. A replaced own value that stays then passes. Also require `may_hold` of the rival at the writer, as `possibly_replaces` does. |
| D69 in `PROMISES.md` | f3893bc7 | **A weaker promise, with good cause.** No audit is excused. | A mistyped address cannot be told from an absent depot that has the writes, so the old promise forced W24's wrong 404. D23's check is unchanged, and so no longer matches D69. `--with known` includes `dead-peer`, so the documented command can now fail on the intended wait. |
| `AwaitedDepotsTest.anAddressThatNeverAnswers…`, `RollCallTest.anAddressThatHasNeverAnswered…` | f3893bc7 | As strict, for the new rule | They demanded what gives W24's wrong answer. They now demand the exact wait and its end, and the hub's spoke must stay `current`. C39 still cites the old name of the second. |
| `StateAudit.checkCurrent`, `PeerClaims`, `TappedMessage` | 06bf425f | Sound. The old one was wrong. | It demanded a backlog that its holder had since lost. Only those writes are left out, and only if the run may have lapsed. The commit adds no test that the audit still catches the fault. |
| `WireTap` | 06bf425f | Stricter | An urgent first map gets no grace. |
| `OutboxAudit.check` | db4d31f8 | Stricter | It now sees a drop in a step that also adds parcels. |
| `OutboxAudit.checkState` | 774570cb | Sound. The old one was wrong. | A write that was given up and returns is logged before it is readable. Only writes that left the map after `accept-loss` are left out. Any other fall still fails, and tests show both sides. |
| `Ledger.noteFork` | 2bb8ec0b | Sound. The old one was wrong. | Two copies of a disk can make the very same write. Any difference still fails. |
| `Nemesis` revert, `Revert.isAtEveryDepot` | dad90c6d | Sound. The old one was wrong. | The fault destroyed the only copy of parked writes, which the audit then demanded. The audit is unchanged, and `RevertTest` shows that it catches a loss. |
| `Revert.areAllAnswered` | beb8c561 | Sound. The old one was wrong. | A killed process never answers. Every acknowledged write is still demanded. |
| `Operator`, `StuckParcels` | b67d6142 | Stricter | A parcel that is parked for a moment no longer earns a command. |
| `SeedLimit`, `Timeline`, `Simulation` | 214e6c0f | Stricter | A seed that never ends now fails. Other failures pass through. |
| Store `Model`, `MergeRulesTest`, `oracle/model.py`, `check-exactly` | f4ea8e61 | As strict. The old ones were wrong. | They demanded N2's erasure, and still compare exactly. `Model` still expects a clock's own hidden value to go, which is the store's rule. |
| `indexes.py`, the check of the checker | 4250662c | As strict. The old one was wrong. | It could drop a record that the oracle rightly does not judge. It now covers answers of one record too. The check of the product is unchanged. |
| `ReceiptFileTest` | a32b9f68 | As strict | No assertion changed. One case passes a predicate that keeps the void receipt, so that it still tests what it did. |
| `RepeatedWritesTest` (unlisted) | a32b9f68 | As strict | It calls the moved function, and expects the same fixed hash. |
| `SimulatedProcess` (unlisted) | 717c980f | As strict | A fixed heap size makes seeds repeatable. |
| `FailingCases.java`, removed from the journal (unlisted) | 7e6941a9 | Stricter | It was outside the suite. All eight cases are now in it, four as expected failures (N71, N72, N73). |
| Other changed tests and simulator classes (unlisted) | f4ea8e61, f3893bc7, 1cef9402 and others | As strict | They follow new signatures, or only add cases and helpers. No assertion was cut or loosened. |

## What was done about them

These changes have not been judged again.

- Both changes to `Operator` in d574131d are undone.
- `Convergence` lets replicas differ after only one late command.
- `BlindTwinTest` and `may_be_hidden` are narrowed as the judge proposed.
- D69 stays narrowed, and `check-history --with dead-peer` can fail on the intended wait.

Another model judged the changes to `CheckedRecordsTest`, `UsersFilesIT`, `CommandLineIT`, `SecurityTest` and `RunbookCertificatesIT` to be at least as strict.
