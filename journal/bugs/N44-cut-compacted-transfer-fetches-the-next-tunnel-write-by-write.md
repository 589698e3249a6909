# N44. A train fetches the rest of a cut compacted transfer write by write

Status: mended

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

If a compacted transfer is cut and the train moves to another depot, it fetches the rest write by write, however many there are.

What it takes: a cut in a compacted transfer.

## Cause

`TransferNeed.planFor` chooses a tail whatever its size.

## Mend

A tail is now measured as a delta is. If it is too slow, the train asks for an estimate, and the depot's usual rule decides whether another pass takes its place. Depots of d8a37b6d answer that question too.
Choosing by size at the source was not built, because a source does not know the speed of a new link, and a storm would have turned into scans.

## Test

`CompactionTest.whatWasWrittenWhileATransferWasCutComesCompactedToo` takes the place of the script. Without the mend the train needs 100 s, and the test allows 30 s.

## Cost

A depot may scan once more for such a train. No format changed.
