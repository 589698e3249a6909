# N49. A train killed in an install cannot start on a full disk

Status: mended

Scripts: none

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

A replica that is killed while it installs a snapshot cannot start while its disk is full.

What it takes: a kill in an install, then a full disk.

## Cause

`StoreRecovery.run` does not guard `raise`.

## Mend

`Log.raiseEvenIfFull` raises the maps in memory. No write is appended until a segment's head has saved that, so a crash leaves the same work to the next start.

Merely catching the error would have left a log whose map is behind its store's, which the rest of a replica takes to be impossible.

## Test

`InstallOnAFullDiskTest`, and two cases in `LogTest`. The finder's script passes on real processes.

## Cost

None.
