# C1. The brief's own storm puts a depot in a crash loop

Status: mended

Scripts: `upload-storm-kills-depot`, `full-depot-dies-of-uploads`

## How it showed

The brief's own storm puts a depot in a crash loop. `upload-storm-kills-depot`, `full-depot-dies-of-uploads`
700 trains with 4 MB each: 41 deaths in 240 s, and 3 trains finished. `Inbound.consider` takes every upload at once. It needs one share of the heap for all incoming bytes.
Traps: not reading a socket hides its heartbeats, and a fixed number of slots brings C3.

## Cause

Each stream had a window of its own, each socket a buffer for its frame, and nothing counted them together.

## Mend

`HeapShare.LINKS` is new, and `LinkShare` divides it. Nothing in it is set aside for a link, so no slow link can keep another waiting, and no socket goes unread for a peer's sake.

- A large frame takes memory as its bytes arrive, and goes to a nameless file, under a checksum, when that is used up (`SpooledFrame`).
- Whole frames take turns to reach the loop (`LinkMemory`).
- A delta that brings more than the log can keep up with is dropped, and asked for again in its turn (`UnloggedBytes`). A receiver cannot narrow an older sender's window, so nothing gentler bounds it. A train's few writes are never dropped.

Reserving a frame's length, and pausing the socket until there is room, was rejected: 64 slow trains would then keep every other waiting.

## Test

`LinkMemoryTest` (real sockets, a megabyte for all frames) and `UploadStormTest`. Both cases of the second fail at 0b2edc2; of the first, `withNoRoomOnTheDiskEither…` fails if arriving frames may take any amount of memory. `upload-storm-kills-depot` passes (175 trains in 20 s, and with `700 2048` all 700 in 99 s, on a crowded machine), and so does `full-depot-dies-of-uploads`.

## Attack

The shared budget was read for deadlocks and leaks, and none was found. Five trains, two of them on 0b2edc2, each uploaded about 40 MB, with values of 900 KB, to a depot with 256 MB of heap and a 620 MB disk while their links were cut 25 times, and all converged. The storm of 700 was not run.

A later attack: The full storm of 700 trains passed in 77 s. 175 trains uploaded 4 MB each to a quarter of the default heap while they also downloaded, and had their links reset every 4 s. The depot lived; 143 had finished after 150 s, on three cores at a load of 150.

## Cost

The store's `RUNS` share went from 819 to 573 MB of the default heap. Large frames are copied once more. While links are faster than the log, what a dropped stream had sent is sent again.
Frames may take 3% of the disk, and with no room there either, a frame of over 32 KiB ends its link. No format or message changed.
