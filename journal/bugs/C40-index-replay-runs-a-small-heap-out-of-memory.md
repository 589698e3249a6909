# C40. An index that replays large records runs a small heap out of memory

Status: open

Scripts: `index-replay-runs-a-small-heap-out-of-memory`

## How it showed

`ExtremesIT` draws a fresh seed each time, and failed in CI at 07328b8 with 579119221678. Its depot, with a heap of 128 MB, died. That seed failed again 4 times of 4 there, and 3 of 3 at 85565ec, so it is older than the latest mends.
**CI can fail by it again,** on other draws. The test is unchanged.

## Cause

In the stacks that were read, `LogReplay` was sorting a stretch of the log for an index that a query was waiting for, and `SortBuffer` was growing its array to merge one large record. What else held the heap has not been looked at.

## Mend

Not tried. It was found after the last mends.

## Test

Its script.

## Attack

None yet.

## Cost

None yet.
