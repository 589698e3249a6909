# N125. A live query stays stale after a silent loss

Status: mended

Found by: a model that examined the clients.

## How it showed

A proxy forgot its connections without closing them. After 90 s, both clients' live queries still showed the old answer and had reported nothing.

## Cause

`LiveQuery` sent no keep-alive while its query ran or waited for an index. So the clients allowed for the slowest scan: 30 minutes in Java, and 5 in TypeScript.

## Fix

`KeptAliveStream` sends an empty line after ten seconds of silence, and both clients give up after thirty. It is not a comment, which the crews' page takes to mean that the last result still holds. Earlier clients skip it.

An earlier replica is still silent during a run. So Java shortens its limit only if the answer has `Tideline-Keep-Alive-Millis`. A WebSocket shows no headers, so TypeScript instead doubles its wait for the first bytes of each new connection, up to five minutes. After a silent loss, Java also closes its idle connections, which are probably dead too.

## Test

`QueryCallsTest.aLiveQueryIsKeptAliveWhileItRuns`, `KeptAliveStreamTest`, `SilentStreamTest`, and "a live query that falls silent is opened again" in `client-js/test/errors.test.ts`. They replace the finder's script, which passes.

## Cost

Each live query has one more virtual thread. A first run that fails after ten seconds ends the connection, in place of giving a status. Nothing can be put inside an event, so a run that stalls for thirty seconds while it writes its result is taken for a lost connection.
