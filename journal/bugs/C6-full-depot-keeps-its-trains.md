# C6. A train never leaves a depot whose disk is full

Status: open

Scripts: `full-depot-keeps-its-trains`, `train-stays-at-a-depot-that-takes-nothing`

## How it showed

A train never leaves a depot whose disk is full, though another is in reach. `full-depot-keeps-its-trains`, `train-stays-at-a-depot-that-takes-nothing`. Trap: a lone full depot must keep its trains.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
