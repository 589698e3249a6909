# C38. A block that turns out to be held kills its sender

Status: mended

Scripts: none

## How it showed

Once, in five runs of `chaos.rig` with a 3 MB log, a depot ended with a `NegativeArraySizeException` while it packed a delta. It lost nothing.

## Cause

`Blocks.without` counts the writes that a peer lacks, and then copies them. It found none to copy, and encoded an empty block.
By reading, what a peer holds can grow between the two steps: its map may have a clock that is unknown here, whose ancestors count as held once another thread adds it to the lineage. That race has not been reproduced.

## Mend

No block is made if no write was copied.

## Test

`BlocksTest.writesThatTurnOutToBeHeldMakeNoBlock` failed with the same exception without the mend.

## Attack

A tester ran five replicas with 3 MB logs twice, with 173 kills and with resets of links. None died, though nothing shows that the race was reached. By reading, it found that what is held could also grow between two writes of one clock.
Made to happen in a test, that threw "ticks are not consecutive", so it would have stopped the sender, and sent nothing wrong. Each clock's held tick is now asked for once (`BlocksTest.norDoesWhatIsHeld…`).
Another tester ran five replicas with 3 MB logs through 34 kills, resets and snapshots on that code. None died or lost a write, though again nothing shows that the race was reached.


## Cost

None.
