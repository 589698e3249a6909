# N15. A depot says `current` without the writes of a replaced depot

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

A depot on an empty disk took 3 MB of writes while its link was down. When the link came back, its peer said `current` and answered 404 for them. A link that was reset every 3 s made that last much longer.

## Cause

The first map of a depot that was not level had the 4.5 s of grace that live writes have, however old its writes were, and anew on each link. The grace also ran from the end of the handshake, and not from the map's arrival.

## Mend

The sender asks for the grace, and only in the first 10 s after it started on an empty disk. The receiver gives it only if it is `current`. It runs from the map's arrival and ends with the link, when the map becomes a target.

Removing the grace was not tried here. It would take every depot out of `current` whenever one is replaced under load, which `ReplacementTest` and `ReplacementIT` forbid.
So the writes of those first 10 s still count as live writes, which may be 4.5 s late, although they were made before the link came up.

## Test

All four cases of `FirstMapTest` failed without the mend.

## Cost

A depot that is restored from a backup, or that links over 10 s after its start, takes its peers out of `current` until its writes have crossed. No format changed: the handshake's map uses its existing flag `urgent`.
