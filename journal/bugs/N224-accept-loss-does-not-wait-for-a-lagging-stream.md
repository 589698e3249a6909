# N224. `accept-loss` does not wait for a stream that lags

Status: mended

Found by: a random simulation under the stricter audits, which a model traced.

## How it showed

In `--damage` seed 927101499915 on f98f34d0, a train gave up 13 writes that its linked depot was still streaming to it. Its parked writes could then be shown without their causes, or be copied as in [N3](N3-accept-loss-copies-writes-that-a-train-holds.md).

## Cause

`LastFetch` waited for each peer's last map. A streaming peer sends a map only as the link comes up, and this depot had been refilled since.

## Mend

`LaggingStreams` also waits for the positions that a peer's heartbeats have announced. If a depot's link drops meanwhile, the command waits until some depot is linked and has delivered what it holds.

## Test

Both cases of `LossBehindAStreamTest` failed before the fix.

## Cost

Under load the command can take a heartbeat longer.

## What is left

If a train's link drops, only the writes in its last map are still waited for.
