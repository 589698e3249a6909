# S18. A thief's heartbeats hang a depot, long after its revocation

Status: mended

Scripts: `thiefs-heartbeats-hang-a-depot`

## How it showed

In an attack on the messages of protocol 4. A stolen train named 100,000 overdue writes, and then sent 2 MB of heartbeats, each of which cost the loop a pass over those. The depot answered nobody for over a minute after the revocation.

## Cause

The loop looked at all the frames of a socket's read in one task, thousands of them, and went on after the link had ended. Any message that is short and costly would have done.

## Mend

A link's frames get the loop for 10 ms, or for one frame, and then wait behind all other work (`SocketConnection`). Those that are left 2 s after the link has ended are dropped.

## Test

`LinkTurnsTest.aFloodOfCostlyFrames…` failed without the mend. The script passes.

## Attack

With real processes, frames that waited for their turn kept the memory that all links share, so that other links fell silent. That came with the first mend, is mended, and has a case in the test, which failed first.
A depot also passed on more overdue writes than its fellow would take, which ended their link. It now sends a part. `RelayedOverdueTest` fails without that cap.

A later attack: The first mend kept a 30 MB frame counted behind costly heartbeats, so that no other link's frames reached the loop, and a revocation took 10 to 24 s to arrive. A depot also passed on more overdue writes than its fellow would take. Both were mended, and the script passes. A thief's made-up backlogs and lags in a ring and a mesh of four depots, with flapping links and a restart, all ended with its revocation.

## Cost

None that was seen. Until it is revoked, such a thief still makes the depot slow.
