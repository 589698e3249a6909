# N480. Under version 6, a relayed lag ends before its writes arrive

Status: mended

Found by: a model that traced `--revocations` seed 865142281339 on 47f3085c. It was not shown on real processes.

## How it showed

Four depots in a row spoke link version 6, as they do during an upgrade. `depot-3` had lacked writes of `depot-4` for over 20 s, and `depot-2` had passed that lag on to `depot-1`. Then `depot-3` caught up, while `depot-2` was still taking a snapshot from it. `depot-1` said `current` 571 ms later, without those writes.

## Cause

Version 6 passes on no targets, so a depot relays a lag only for as long as its peer reports it. The peer stops as soon as it has the writes itself. The map that names them is not urgent, so they get the grace of live writes. Until that map falls due, the depot in between can name no lag. It may say `catching-up`, as it did here, but the next depot goes only by its lags.

[N312](N312-snapshot-ends-a-lag-under-version-6.md) closed this gap only for a lag that a snapshot ends. Here a delta ended it. The snapshots in the trace were our first lead, but the test needs only a slow link.

## Fix

A depot that has shared a peer's lag keeps that lag, and passes it on, until it holds what the peer had when the lag ended. The peer sends its map ahead of any heartbeat that drops a lag, even if another lag lasts.

An urgent map was tried first, and passed the test. It was not kept, because it makes live writes a target. By reading, the end of that target would send the next urgent map, and so on round a busy mesh.

## Test

Both cases of `RelayedLagTest` failed without the fix. In the second, one lag ends while another lasts. The seed was not run again on 47f3085c.

## Cost

A depot whose lags change sends other depots a map with each such heartbeat. A depot in between that runs an earlier build still drops the lag too soon.
