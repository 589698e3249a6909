# N954. A tablet's delete removes nothing on a train that is catching up

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

Of 40 deletes that reached a train at the end of its tunnel, 3 to 21 left the queue as delivered, and their records stood everywhere.

## Cause

`/v1/deliveries` said `here` of a write that was logged and not yet applied. The tablet took that to mean that `replaces` would find its values.

## Mend

The answer has `shown`, and a removal waits for it. Its line has `if_shown`, so that the write is refused with 503 if the replica has fallen back meanwhile. `DeliveriesTest` checks both, but only the script that found the bug makes a real backlog. See [the decision](../tablet-names.md).

## What is left

At a replica of 0.5.0 the tablet holds its edits while that replica is catching up, since it cannot ask.
