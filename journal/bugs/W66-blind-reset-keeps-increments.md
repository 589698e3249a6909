# W66. A blind reset keeps increments that it had seen

Status: partly mended

Found by: the author of the counters, in the unreleased work.

## How it showed

A depot added 10 to a counter. A train that could not read the record then set it to 0, while the depot added 3 more. The counter ended at 13, with no conflict.

## Cause

A record keeps only each clock's last total, so the admitting replica could not say how far the writer had seen that clock.

## Mend

Each total has its last amount, so it says where the total before it stood. The admitting replica reads, in its log, the first total that the writer had not seen (`LoggedTotals`). If it cannot, it cancels nothing of that clock, and marks the total as doubted. Readers are then shown the other sum as a conflict. If a second replica admits the same write and has the log, its mark ends the doubt.

`BlindCountersTest` has the cases.

## What is left

Without the log, two pasts look the same. In one, the clock had reached 10 when the train was cut off, and then added 1 and 2. In the other it had reached 9, and added 2 and 2. A depot could tell them apart by keeping each total as it stood at every absent member's last map, which is 2,340 copies of a busy counter. That was not built. [The manual](../../docs/counters.md#when-a-sum-is-in-doubt) describes the conflict.
