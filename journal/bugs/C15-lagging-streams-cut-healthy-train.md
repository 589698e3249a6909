# C15. Lagging live streams cut every link

Status: mended

Scripts: `lagging-streams-cut-healthy-train`

## How it showed

Lagging live streams cut every link. `lagging-streams-cut-healthy-train`. Each frame is copied into *direct* memory for each socket, which no share of the heap sees.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

A socket is given 32 KiB at a time (`FrameWriter`), so Netty holds no copy of a frame. Frames that are being sent come out of the share of [C1](C1-upload-storm-kills-depot.md), where a batch of the broadcast counts once, and go to files beyond it. Only 32 backlogs read at a time.

## Test

`LinkMemoryTest.peersThatDoNotRead…` measures direct memory; it fails if frames stay in memory and go to the socket whole. `lagging-streams-cut-healthy-train` passes: no link ended, and a write took 0.4 s at worst.
At full size (`700 2048`) it passes too: no link ended, and a write took 0.3 s. For that the stand-in trains needed a heap of 10 GB in place of the script's 3, in which they ran out of memory.

## Attack

Only read, with C1. Nothing found.

A later attack: On a full disk, weak trains' frames cut a healthy train again and again, which became C37.

## Cost

As C1. A large frame takes one write to the socket for each 32 KiB.
