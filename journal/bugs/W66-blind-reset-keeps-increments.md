# W66. A blind reset keeps increments that it had seen

Status: partly mended

Found by: the author of the counters. A review then rejected the proof.

Scripts: `reset-outside-a-scope-keeps-increments`

## How it showed

A depot added 10 to a counter. A scoped train then set it to 0 from outside its scope, while the depot added 3 more. The counter ended at 13.

## Cause

A record keeps only each source's last total, so the admitting replica could not say how far the writer had seen that source.

## Mend

Each total has its last amount, so it says where the total before it stood. The admitting replica finds the first total that the writer had not seen in its log (`TotalsHistory`). A client's total may skip several steps, so the replica that saves it notes all that it adds as its last amount.

## Test

`WritesOutsideScopeTest.aResetOutsideTheScopeCancelsJustTheIncrements…` covers patches, puts and deletes with both merges, and both kinds of source. The script passes with `--control`.

## What is left

**Costly, and not impossible: those increments have left the logs.** In one past the source had reached 10 when the train was cut off, and then added 1 and 2. In the other it had reached 9, and added 2 and 2. The tags, the stamps and the last total are the same, and the train never held the record. The right answers are 3 and 4. Tideline cancels nothing of that source, since a guess could cancel a saved increment that the writer had not seen.

We first called this impossible, and a review refuted that. A depot could keep each total as it stood at every absent member's last map, which is bounded however long the tunnel. It could also show the other possible sum as a conflict. Neither is built.

**Not proved impossible.** It does the same in these cases, though some log may have the evidence. They are the limits of [W34](W34-delete-during-a-store-refill-is-undone.md)'s reading, which keeps other parked writes waiting.

- Over 54 million writes have been logged since the writer's needs, or the admitting replica took them as a snapshot.
- An operator has given up some of the needs.
- The record has had over 100,000 increments since the needs of an earlier parked write.
