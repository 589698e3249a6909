# C17. A depot's own snapshot spool costs it its log, and gives clients 507

Status: mended

Scripts: `snapshot-spool-eats-depots-log`, `snapshot-spool-causes-507`

## How it showed

A depot's own snapshot spool costs it its log, and gives clients 507. `snapshot-spool-eats-depots-log`, `snapshot-spool-causes-507`. The log is cut before derived data has gone. Trap: a snapshot that does not fit must still finish.

## Cause

A spool grew until the disk was full. The log was then cut in the same step as the spool was dropped, and a waiting write gave up before the file had gone.

## Mend

A spool leaves half of the room that it found, or 256 MB, and is then cut short at a complete key. Its takers are sent what it has, and go on from that key with another. A full disk cuts the log only after 1.5 s, or 4.5 s while snapshots are still held. A snapshot counts as held until its file is deleted.

## Test

`TightDiskTest.aSnapshotThatDoesNotFitGoesInPieces…` failed on two seeds of three without the margin. Both scripts pass, also with `control`.

## Attack

A depot with 24 MB free sent a store of about 75 MB in 19 scans to three trains, one new and one of 0b2edc2, under writes and deletes. No write was refused, and all converged. Nothing was found.

## Cost

A snapshot that would just have fitted goes in several scans. A peer of release 0.1.0 cannot go on from a key, so its spool still takes all the room.
