# C4. A slow holder keeps the catch-up permit

Status: open

Scripts: `slow-train-blocks-other-trains-uploads`, `slow-train-holds-up-others-uploads`, `slow-fellow-holds-up-a-depot`

## How it showed

A slow holder keeps the catch-up permit. `slow-train-blocks-other-trains-uploads`, `slow-train-holds-up-others-uploads`, `slow-fellow-holds-up-a-depot`, `empty-depot-waits-on-a-full-one.patch`
A healthy train's one write stays on one disk, and a depot pulls at 1 Mbit/s beside a perfect link. `Inbound.mayAsk` never asks again. Trap: two sources that keep taking it from each other.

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
