# Two mistakes in the simulator's ledger

Both concern a commit that reaches the disk during a power cut, so that the audits have not seen it. No assertion has changed.

- **A start that dies too.** The audit first read the log after the replica had opened. A start could replay such a commit into the store and then lose power, and later damage could remove it from the log. The store's write then counted as one that was never logged. The audit now reads the log before the replica opens as well.
- **The needs of a log in `salvage/`.** They were the heads that the log names, without any head that the ledger had not seen. Dropping that head dropped its whole clock, so 360 writes behind a real loss seemed to need nothing, and the simulated operator did not count them as lost. Their needs now include the past of every write that can be read. Those writes are still not excused if any disk can supply their past.

`LossAuditTest` has a case for each, which fails without its change.
