# N325. A target lapses while its writes are being applied

Status: mended

Found by: a model that traced seed 16454657054 on 4a476015. It was not shown on real processes.

## How it showed

A copy of a train's disk stopped `restoring` 128 ms before it could read a write of its own name, which a neighbour had shown it to lack.

## Cause

The neighbour's next entry in the roster ended the target, because a holder that has changed may have lost its writes. But the write was already in the train's log, and only waited to be applied.

## Mend

A target does not lapse once all its writes are logged. One that is logged only in part lapses as before.

## Test

`LoggedTargetTest` shows the same with a retired depot, since the seed's case needs clones. With this change alone, the seed unfolds as before and the train waits for the write.

## Cost

None.
