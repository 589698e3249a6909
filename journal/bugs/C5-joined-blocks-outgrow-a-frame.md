# C5. Valid PUTs put the sender in a crash loop

Status: open

Scripts: `joined-blocks-outgrow-a-frame`

## How it showed

Valid PUTs put the sender in a crash loop. `joined-blocks-outgrow-a-frame`
0.7 MB of log becomes a frame of 52 MB. One train killed two depots. `BlockPacker.pack` does not bound its output, nor does `LiveBroadcast.join`.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
