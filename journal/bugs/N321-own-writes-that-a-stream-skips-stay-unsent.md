# N321. Own writes that a stream skips stay unsent

Status: mended

Found by: a model that traced `--damage` seed 473834639651 on bdba4b5a. It was not shown on real processes.

## How it showed

A refilled train said for good that seven writes were unsent, although every depot held them.

## Cause

The depot had admitted the train's blind writes, and streamed them back. The train noted that the depot held them, and then ended the stream to compare other writes, so that message was never logged and confirmed nothing. The train admitted the writes from its outbox, and its own stream left them out. [N85](N85-writes-given-back-in-parcels-stay-unsent.md) was another way into the same state.

## Mend

When a peer confirms a message that reaches the end of the log, that also counts for the sender's own writes that the stream left out. They are compared first if this process never sent them, as for a map.

## Test

`OwnWritesInEndedStreamTest`. It ends the stream with an `End` of its own making, because several attempts to have a comparison end it missed the 25 ms in which the message waits for its commit.

## Cost

None that we know of.
