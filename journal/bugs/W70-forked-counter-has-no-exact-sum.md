# W70. A counter that both sets of a fork add to may have no exact sum

Status: partly mended

Scripts: `fork-leaves-wrong-values counter`

## How it shows

A machine is [reverted with its memory and its old time](L17-reverted-machine-reuses-tags.md), and goes on twice from one running total. If one set has left the logs, increments can count twice or not at all.
The script is due 20311 and gets 20321, with 311 as a conflict.

## Why no system with bounded counters can prevent it

The depot has only a total of five increments, which come to 311. The writer has the unconfirmed increments 1, 10, 10000 and 10000.
In one past the snapshot followed the 10, and the first set went on with 100, 100 and 100. In the other it came before the 10, and the first set went on with 5, 105, 100 and 100.
The right sums are 20311 and 20321. A hash of the depot's increments would show that the sets differ, and not where they part. For that the depot must keep something of the second increment.
It cannot know beforehand which one will matter, so it would have to keep something of each, for as long as a machine may be reverted. Its log does that for `--log-retention`.

## The default

A repair that has no log of where the sets part marks the total. Readers then see the likeliest sum. As conflicts, they see the sum with all the increments that may be left out, and the sum without all that may count twice.
Setting the counter ends the conflict. `ForkedCounterTest` has the cases.

## What could be prevented, and is not

These are by reading, and show no conflict.

- A set is listed from a log, and two or more of its later increments come only afterwards, by another way. The listed ones count twice.
- A replica whose set is only parked lists it from its first write that the store lacks, which can leave out earlier increments.
- A reset that saw only the longer set cancels an unlisted shorter one.
