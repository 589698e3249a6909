# N312. A snapshot ends a lag under version 6

Status: mended

Scripts: none

Found by: a model that traced `--damage` seed 869730119078 on b4621c9a. It was not shown on real processes.

## How it shows

Three depots in a row speak link version 6. The middle one has been cut off, and takes the first one's old backlog as a snapshot. The last one then says `current` without those writes, until the middle one's next map falls due about 5 s later.

## Cause

Version 6 passes on no targets, and a depot's lag ends as soon as it has the writes itself. Its peer then gives no grace for the end of that depot's log, but a snapshot's writes are not in the log. A depot that does not yet relay writes gives the map that names them the grace of live writes.

Our first two tests missed it, because the middle depot had never been cut off.

## Mend

The map that follows a snapshot is urgent on every link that passes on no targets.

## Test

`LastingTargetsTest.underVersion6ABacklogLastsThoughTheDepotInBetweenHasTakenItAsASnapshot` failed without the mend.

## Cost

During an upgrade, a depot can say `catching-up` for a moment after a peer's snapshot, for want of live writes that the map names too.
