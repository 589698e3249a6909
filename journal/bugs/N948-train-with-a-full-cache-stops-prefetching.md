# N948. A train with a full cache stops prefetching

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

Once a train's cache had filled, photos that were added to its `--prefetch-files` while it was off were never fetched, though the range was a tenth of the cache.

## Cause

A file that a scan found could use only free room, so that a range larger than the cache would not be fetched over and over. A cache that evicts the least recently used is always full.

## Mend

A scan now marks the range's cached files as just used, and adds up their sizes. It fetches the missing ones for as long as the range alone fits the cache, and those evict other files. Saving the log's position across a restart was not needed, and would not have covered snapshots.

Test: `FileTransferTest.aFullCacheMakesRoomForTheRangesFilesButNeverSwapsOneOfThoseForAnother`.

## What is left

A prefetched file that other files push out returns only with the next hourly scan.
