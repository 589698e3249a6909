# N923. A train never gets its new ranges while a depot is down

Status: mended

Found by: a model tester, on real processes of df9984c0.

## How it showed

With one of two depots down, a train at the other answered 503 for its new ranges without end.

## Cause

It emptied its store only when nothing but the scope kept it from being `current`. A train at a depot that is cut off is `offline`. A target of a dead depot had the same effect.

## Mend

It now asks only what the refill needs: it is not restoring or repairing a fork, and has caught up with a linked depot that is sound and holds its cover. Its own earlier writes must be safe, as before. `WideningTest` fails without it.
