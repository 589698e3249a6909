# W52. An index keeps a value whose tombstone came first

Status: mended

Found by: the tester of the clients and the API.

Scripts: `reverted-machines-index-keeps-a-replaced-value`, `thiefs-delete-leaves-an-index-wrong-for-good`

## How it showed

After a [dispute of tags](../disputed-tags.md), with no thief, a train's index listed a fixed defect as open and counted a deleted one. Every page of that query then got 500. A thief's delete (S16) did the same to a depot's index.
It lasted through restarts, while the digests agreed and every replica said `current`.

## Cause

An index forgets a tombstone once it has applied it, and so relied on causal order. The mend of L17 logs the copies of disputed writes before the backlog that they replace, and a forged tombstone can name any tick.

## Mend

The index keeps, for each clock, how far its forgotten tombstones reach beyond its map, which is as a rule nowhere. A later write within that reach is not merged: its record is marked, and read from the store.
That holds whether the tombstone or the value came by a step, a build or a snapshot, and the checkpoint saves it.

## Test

`QueryEngineTest.aTombstoneThatCameBeforeItsValueStillRemovesIt` and the four after it failed without the mend. Both scripts pass.

## Attack

Two testers sent early tombstones through kills, restarts, a rebuild, large records and a snapshot, and the indexes stayed right. An honest delta, replay and snapshot each marked none of about 29,000 records.
The same order also misled the store's sweep, which is W59. Not tried: an early tombstone from a neighbour while a snapshot is staged, and going back a release with such a checkpoint.

## Cost

A checkpoint may have one more map at its end. An index that is wrong already stays so until it is built again: the first form of the mend rebuilt every index at the upgrade, which `NewerFormatsTest` forbids.
The index notes each tombstone in a small table. That was not timed.
