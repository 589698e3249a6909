# C6. A train never leaves a depot whose disk is full

Status: mended

Scripts: `full-depot-keeps-its-trains`, `train-stays-at-a-depot-that-takes-nothing`

## How it showed

A train never leaves a depot whose disk is full, though another is in reach. `full-depot-keeps-its-trains`, `train-stays-at-a-depot-that-takes-nothing`. Trap: a lone full depot must keep its trains.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

A depot whose disk has been full for 10 s, or whose log has taken nothing for 40 s, invites its trains to look elsewhere, with the message that its queue uses (`StuckDepot`). It quotes no wait to others' trains.
A train that gets no better quote stays. A train of this release moves whatever it has unsent or staged; one of 0b2edc2 moves on its old conditions, and one of 0.1.0 cannot be told.

## Test

`FullDepotTest` fails at 0b2edc2, and has a train that must stay. `full-depot-keeps-its-trains` passes (10 s), and so does `train-stays-at-a-depot-that-takes-nothing`.

## Attack

A train left a full depot within 10 s when it had been wiped, when the depot had been restarted, when there were only two depots, and when it ran 0b2edc2. Nothing found.

## Cost

While a depot is stuck, its trains dial their other depots every five seconds, and show a wait of 24 hours.
