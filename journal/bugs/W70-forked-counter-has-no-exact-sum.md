# W70. A counter that both sets of a fork add to may have no exact sum

Status: partly mended

Found by: the author of the counters, in the unreleased work.

## How it showed

A machine is [reverted with its memory and its old time](L17-reverted-machine-reuses-tags.md), and goes on twice from one running total. Increments counted twice or not at all, in some cases with no conflict.

## Mend

- Only the replica that copies a set from its own log lists its totals, and the writer lists its whole set. The unreleased work listed both sets, so it counted one twice if that went on beyond its list.
- A list says whether two logs showed where the sets part. If not, a conflict shows the sum without the increments that may count twice.
- Each set's last total is copied even if the other set's has replaced it. The first set's counters are copied even if a new store will bring its other values.
- A comparison of records no longer takes an increment for held merely because a later total has replaced it.

`ForkedCountersTest` has the cases. One is the history of the unreleased work's seed 9200210, in which the only holder of a set dropped it on a neighbour's word. This tree compares with the neighbour first, and loses nothing.

## What no bounded counter can do

The depot has only a total of five increments, which come to 311. The writer has the unconfirmed increments 1, 10, 10000 and 10000.
In one past the snapshot followed the 10, and the first set went on with 100, 100 and 100. In the other it came before the 10, and the first set went on with 5, 105, 100 and 100.
The right sums are 20311 and 20321. A hash of the depot's increments would show that the sets differ, and not where they part. For that the depot must keep something of each increment, for as long as a machine may be reverted. Its log does that for `--log-retention`.

## What is left

The limits of L17 apply to counters as to any value. If the sets reach parted depots, one set's total can replace the other's later one before the depots compare, and replicas then differ. A writer that restarts before it links, and whose first set has left the logs, may never learn of the fork.
