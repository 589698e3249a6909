# N858. A mirror never fills a slow database

Status: mended

Found by: a model tester, on the work after df9984c0. That release has the bug too.

## How it showed

Behind a link of 6.4 Mbit/s, a copy of 200 MB began again for ever.

## Cause

The writer took all 32 waiting batches at once, and no more until it had written them. The reading thread so paused for as long as 64 MB took, and a replica hangs up after a minute of that. A failure among those 32 also threw away the checkpoints before it.

## Mend

The writer takes one batch, unless a checkpoint is waiting, so reading pauses only for 2 MB. `BatchReaderTest` shows both halves.
