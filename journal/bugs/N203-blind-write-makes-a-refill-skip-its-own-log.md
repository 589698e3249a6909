# N203. A blind write makes a refill skip the intact writes in its own old log

Status: mended

## How it showed

A model found it in about one `--damage` seed in a thousand, once the simulated operator accepted only a real loss. A replica had lost its store, and its log in `salvage/` had the only copies of some confirmed writes. It stayed `restoring`, and said that `accept-loss` was the way out. The earlier simulated operator ran that command, which gave up writes that were intact.

## Cause

`SalvagedLog` remembers how many segments the refill is done with, and `unplaced` moved that position too. While any stamp is far ahead, the first blind write calls `unplaced` with the writes whose stamps are already listed, which are not the writes that the replica holds. The refill then skipped every segment that the list covered, until the next restart.

## Mend

`unplaced` now finds its own first segment, and neither reads nor moves the refill's position. The methods that still move it are given only the writes that the replica holds. The first guess was that the new audit expected too much of a log with a gap, but this log had none.

## Test

`RefillFromOwnLogTest` and `SalvagedLogTest.readingWhatAnotherMapLacksNeitherMovesTheRefillNorDependsOnIt` fail without the fix. So do the `--damage` seeds 160160525001, 927101499966 and 554270031508, which pass with this change alone. It was not tried on real processes.

## Cost

Each call of `unplaced` reads the heads of the segments that it skips.
