# N625. A healthy fetcher's status advises `accept-loss --trust`

Status: mended

Found by: a model that tested the core on real processes, with TLS. N361's fix caused it, and 7becd0a9 has it.

## How it showed

Two neighbours wrote steadily, with no fault. After 15 s the fetcher's `waiting_for` said that its depot held its writes back for want of a signature, and advised waiving the check. All of them had been delivered.

## Cause

A depot often waits a moment for a carried write's signature. The train judged whether the first such write had arrived by its depot's last map, and a depot sends none while a stream runs. So all the short waits counted as one.

## Fix

The depot's confirmation of the stream counts too (`SignatureExchange.watchAtPeer`).

## Test

`SignedRelayTest.neighboursThatWriteSteadilyNameNoSuchWait` fails without the fix.

## Cost

None.
