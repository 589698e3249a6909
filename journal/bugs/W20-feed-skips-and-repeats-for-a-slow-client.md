# W20. A change feed skips writes, and repeats others, for a client that falls behind

Status: mended

Scripts: none

## How it showed

Once, in the audit's `faults_within_the_retention` (seed 308957798) on a very crowded machine: a train's feed had "a hole or a repeat". That train's log was sound afterwards, and gave a perfect feed.
The audit does not keep a feed's events, so it is not proved that the race below was the cause. It was found by reading the code for one, and is as old as 0b2edc2.

## Cause

`FeedSubscription` left a block half written once its client was 2 MB behind, and then asked again whether to stop. If the client had read a little in between, it went on to the next block.
So the rest of the first was skipped, and the cursor fell short by as many writes, which were then sent twice.

## Mend

`ChangeWriter` turns a stretch of blocks into events, and the first sign that the client is behind ends the whole stretch.

## Test

`ChangeWriterTest`. With the old order of questions put back into the new class, it gave ticks 1, 2, 6, 7, 5, 6, 7.

## Attack

Four slow readers of a real depot's feed, two of them of one collection, got each of 60,000 writes once and in order. They were not run against the old code, so this does not show that they reach the race. Reading the new code beside the log's reads found no way for the cursor to skip or go back.

## Cost

None.
