# N620. Records vanish between a removal and its blind write

Status: mended

Found by: a model that tested the clients on real processes. Build d8a37b6d has it too.

## How it showed

A train with a damaged store put 2,000 existing records again, 3 KB each, in one batch. Nobody deleted anything. A healthy train on a slow link then answered 404 for 431 of them, and went on doing so in its next tunnel. At any size, the depot's change feed also showed a `delete` of each record.

## Cause

`LogWriter.admit` logged all the removals and then all the blind writes, and relied on their fitting one block. Over 3 MB they did not, and a peer shows each block as it comes. `BlindRemovals` called a removal a delete if it left the record empty, without counting the blind write that follows it.

## Fix

Each blind write follows its own removals at once, and `Blocks.encodeWhole` cuts only between such groups. Such a removal is never a delete, since the blind write itself is in the feed.

Our first fix kept the delete beside a blind delete. The tester broke that: two replicas may each admit a blind write, and the second one's removal reached the feed after a later put. An empty patch can likewise follow a delete, and the manual now says that it creates no record. We found no way to leave such removals out of the feed without a new mark on writes.

We did not put the removals after the write. A crash between the two would then keep the replaced values for good.

## Tests

`BlindWritesTest.aBystanderAlwaysShowsARecordThoughTheBlindPutsFillSeveralBlocks` and `OwedRemovalsTest.aFeedNeverShowsTheRemovalBesideABlindWriteAsADelete`. Both fail without the fix, and the tester's script passes with it.

## Cost

The admitting replica encodes blind writes again, more than once if they fill several blocks. No format changes.

## Not tried

By our reading, one write that fills a block by itself is still cut from its removals. A replica that takes the removals' parcel ahead of the stream, as a depot on a new disk may, could also log them a moment early. Neither was reproduced.
