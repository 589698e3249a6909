# S9. Fifty unfinished frames run a depot out of memory

Status: mended

Scripts: `one-peer-fills-a-depots-heap`

## How it showed

Fifty unfinished frames run a depot out of memory. `one-peer-fills-a-depots-heap`. Mend it with C1, and bound one name's links. Trap: pausing all half-read frames deadlocks.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Unfinished frames come out of the share of [C1](C1-upload-storm-kills-depot.md), and go to files beyond it. One name may have six links, and the oldest makes way (`LinkTable.limitLinksOf`).

## Test

`LinkMemoryTest` (real sockets, a megabyte for all frames) and `UploadStormTest`. Both cases of the second fail at 0b2edc2; of the first, `withNoRoomOnTheDiskEither…` fails if arriving frames may take any amount of memory. `one-peer-fills-a-depots-heap` passes.

## Attack

Only read, with C1. Nothing found.

A later attack: Other ways for one peer to take memory or time were tried. An endless `Ancestry` took 2.4 GB outside every budget, which became part of S20. Large maps on six links were only read.

## Cost

As C1. More than six running clones of one replica take turns at a depot.
