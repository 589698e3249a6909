# W41. A live query in Node sleeps after a socket that failed to open

Status: mended

Found by: a tester of the mends.

Scripts: none

## How it showed

`client-js` ran in Node 20 with `webSockets: true`, and its replica died between the ticket and the socket. `live()` then gave nothing new for the 40 s that were watched, and did not call `onDisconnect`. By the code, it would have waited five minutes.

## Cause

That WebSocket fires only `error` when it cannot open, and the client listened only for `close`.

## Mend

An error ends the connection too.

## Test

"a socket that fails and never closes" in `client-js` failed without the mend. The tester's script passes.

## Attack

A tester broke 5,021 sockets in Node 20, and found no gap or stall.

## Cost

None.
