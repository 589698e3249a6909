# C71. A scoped train's own writes take up to 19 s to show in a storm

Status: open

Found by: the benchmark of the storm.

Scripts: `scoped-trains-own-write-waits-for-a-reading-of-the-log`

## How it showed

When 39 scoped trains returned to one depot, the slowest train's writes showed there after 16 to 19 s, against a target of 5 s. [The journal](../scoped-storm.md#what-still-misses-its-target) has the runs.

At full size, two runs broke promise 4. After the scoped evening a depot admitted about 5,000 writes a second, and had 3.9 million parked 90 s after the last write. Among 2,400 replicas, one depot fell behind, and we do not know that the cause is the same. [Neither has a profile](../storm-at-size.md#every-run), and only the rig's scenarios show them.

## Cause

To learn what a write outside a scope replaces, the depot reads its log from where the train left, on one thread. We suppose that a busy train waits for several such readings.

## What is left

All of it. The script is a small stand-in, with one train and a depot that shares one core. It shows the wait for one reading, and not the storm's figure. Its control, which writes inside the scope, took 0.3 s.
