# C50. A damaged fellow's snapshot keeps out the train that could refill it

Status: mended

Scripts: `damaged-fellows-snapshot-keeps-out-the-train-that-could-refill-it`

Found by: the helper who checks the record of a fleet under faults (`check-history --with known`, seed 9103).

## How it showed

depot-1 had a bad block, and depot-2 was below its cutoff. A train at depot-2 had all the same writes, and could offer them only as a snapshot.
depot-2 asked depot-1 for a snapshot again and again, and turned the train's down. depot-1 waited for a linked peer that could refill it. With all links up, they stayed so for good (promise 4). A depot on a new disk did the same.

## Cause

A depot waits for any fellow that has announced writes which it lacks, and a fellow takes the catch-up permit from a train. Neither rule asked whether the fellow was getting anywhere.
The mends of [L12](L12-depot-refuses-a-trains-only-copies.md) let a train in only if no fellow had announced its writes.

## Mend

A depot's source has *failed* if it gives up a snapshot that has passed no new key, or sends nothing for 30 s while it owes something (`SourceProgress`). That covers a full or hung disk as well as a damaged one, and a train as well as a fellow.
The keys of a store that is known to be damaged do not count, since it can creep towards its bad block for minutes.

A source that has failed is still asked, but nothing waits for it. Any other snapshot takes the permit from it, it takes a free permit only after 3 s, and it neither gets nor keeps a turn ahead of a fellow.
It may have been merely slow to begin, so it gets a new trial beside a slow holder after a minute, and after twice as long each time. The holder keeps what it had staged.

A source that lacks some of a staged snapshot's writes has that snapshot dropped, one for each request, and a damaged fellow leaves one every six seconds. Tries that got nowhere are now dropped together (`TransferPosition`).

## Test

Five cases of `FailedSourceTest` failed on all their seeds before the mend: a damaged fellow, one that has been trying for half an hour, one whose disk hangs, a new disk, and a slow train.
The other three hold what must not change. The script failed in its modes `behind` and `wiped`. Now all converge in 29 s and 23 s, and its mode `slow` passes too.

## Attack

A tester tried a damaged fellow, two damaged sources, I/O errors, a full disk, an unreadable log, a thin link, and a lone source that recovers, mostly once each. It held.
While the depots were parted, a train below a damaged depot's cutoff stayed behind for 90 s with a sound depot in reach. That was not looked into.

## Cost

A sound fellow that takes over 30 s to give its first chunk can lose its place to a train, for good if that sends a megabyte a second, and else for a minute. A lone source that has failed is asked every 4 s, where it was every second.
