# N415. Trains say `current` at a depot whose roll call is open

Status: open

Scripts: `trains-are-current-at-a-restoring-depot`

Found by: a model that tested bdba4b5a, on real processes.

## How it showed

An only depot was wiped, and an absent train had the only copy of one of its confirmed writes. The depot said `restoring`, but its trains said `current` and 404 for that write.

## Cause

It was a decision of [the roster](../roster.md): a roll call holds up only the caller's own reads, and its trains take its word once it is level with its linked peers.

## What is left to try

No fix has been tried. `PeerAnnouncements` could count a depot's open roll call as a lag while no other depot is in reach. One train that is switched off would then keep all the others from `current` until an operator retires it.

## Test

The script is expected to fail.

## Unfinished work

[This patch](../attempts/N415-open-roll-call.patch), against c959872e, makes a train say `catching-up` at such a depot. It was not merged, because two cases of `RollCallTest` fail with it, and those were not read.
