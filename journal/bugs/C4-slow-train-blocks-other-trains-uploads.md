# C4. A slow holder keeps the catch-up permit

Status: mended

Scripts: `slow-train-blocks-other-trains-uploads`, `slow-train-holds-up-others-uploads`, `slow-fellow-holds-up-a-depot`

## How it showed

A slow holder keeps the catch-up permit. `slow-train-blocks-other-trains-uploads`, `slow-train-holds-up-others-uploads`, `slow-fellow-holds-up-a-depot`, `empty-depot-waits-on-a-full-one.patch`
A healthy train's one write stays on one disk, and a depot pulls at 1 Mbit/s beside a perfect link. `Inbound.mayAsk` never asks again. Trap: two sources that keep taking it from each other.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

A stream that waits for the permit asks again every two seconds. After five, a delta runs beside the holder, and whichever then brings mostly duplicates gives way (`PermitClaim`). A depot whose holder is slow grafts on another link.
A snapshot takes the permit from a holder that has been slow for 15 s. It is taken back only by a source that was twice as fast, or after a time that doubles, so two slow ones cannot swap for ever. A depot that ends its snapshot is not asked again for a second.

## Test

Two cases of `WeakLinksTest`, and `FullSourceTest`, fail at 0b2edc2. `slow-train-blocks-other-trains-uploads`, `slow-train-holds-up-others-uploads` and `slow-fellow-holds-up-a-depot` pass. No test has one snapshot take the permit from another.

## Attack

An empty depot was given two sources of a snapshot, one slow and one fast, and then both slow, with writes and deletes going on. It converged both times, in 21 s and 53 s. Nothing found.

## Cost

Each rival that loses wastes up to a window of bytes, at most four times a second. Those count as duplicates in the status.
