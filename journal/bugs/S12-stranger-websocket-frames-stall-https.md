# S12. A stranger stalls all HTTPS clients for up to 51 s

Status: mended

Scripts: `stranger-websocket-frames-stall-https`

## How it showed

A stranger stalls all HTTPS clients for up to 51 s with empty WebSocket frames. `stranger-websocket-frames-stall-https`. `WebSocketBridge.close` runs again for each frame.
Its finder saw it in 9 runs of 9, on a crowded machine. It did not show in 7 later runs, so a pass proves nothing, and it needs a test of the handler itself.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`WebSocketBridge` closes once, stops reading, and drops the frames that were already read.

## Test

`WebSocketBridgeTest`, of the handler itself. The script passes, which alone proves little.
The tests of the first mend were run on the code from before it, and failed.

## Attack

The script was run again, and the slowest write took 0.1 s. A flood of refused upgrades without TLS did no harm either. The handler was read, and nothing was found.

## Cost

None.
