# C5. Valid PUTs put the sender in a crash loop

Status: mended

Scripts: `joined-blocks-outgrow-a-frame`

## How it showed

Valid PUTs put the sender in a crash loop. `joined-blocks-outgrow-a-frame`
0.7 MB of log becomes a frame of 52 MB. One train killed two depots. `BlockPacker.pack` does not bound its output, nor does `LiveBroadcast.join`.

## Cause

A stream reads a megabyte of log and packs it again. Text that repeats within one value packs a hundred times better alone than in a column beside others, so the message
outgrew a frame, and `LinkFrames.encode` threw on the loop. Cutting held writes out of many such blocks did the same.

## Mend

`Blocks.join` gives up as soon as its result is larger than what it was given, by a half or 256 KiB, and returns the blocks as they were. That holds for streams, the live broadcast and the log's repacking.
Blocks that must be cut cannot go as they are, so `BlockPacker` takes only as many as could come to 16 MB at worst, and leaves the rest to the next message. One block alone always fits a frame.

## Test

`LargeMessagesTest` fails without the mend. `BlockPackerTest` covers blocks that must be cut. `joined-blocks-outgrow-a-frame` passes in all three modes.

## Attack

Only read. Nothing found.

A later attack: 620 repetitive values of 900 KB, and 1,500 that are one letter repeated, went from a train through two depots to another train while live writes went on. Nothing was found.

## Cost

A join that is given up wastes the packing of one block. A stretch that goes in several messages is read from the log once for each.
