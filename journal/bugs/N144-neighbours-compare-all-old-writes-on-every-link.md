# N144. Neighbours compare all old writes again on every link

Status: mended

Found by: a model that tested the code that followed d8a37b6d, on real processes.

## How it showed

A train had 405,000 writes that no depot had confirmed, and its neighbour held them all. Their link of 2 Mbit/s broke every 6 s. Ten stays carried 12 MB of hashes, and neither train's one new write.

## Cause

`Confirmations.noteSame` kept no progress for a neighbour that `needsNoCheck` could use. Each link began again at the first unconfirmed tick, and the comparison holds the streams back.

## Fix

The writer remembers, for each neighbour's process, the writes that a comparison has shown to be the same.

Using `onNeighbours` was rejected. After a revert, one neighbour can hold the new writes and another the old ones under the same tags. The new record is reverted with the rest of the writer's memory, so it never covers a tick that is used twice.

## Test

`NeighbourComparisonTest`. In the case above, both writes now cross in the third stay.

## Cost

One small map for each of at most 256 neighbours. Each write is still compared once, and again after either train restarts. A neighbour that is itself reverted with its memory is not asked again about what it has already answered.
