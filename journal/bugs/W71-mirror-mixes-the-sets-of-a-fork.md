# W71. A mirror that moves between replicas can mix the two sets of a fork

Status: open

Scripts: `fork-leaves-wrong-values mirror`

## How it shows

A machine is [reverted with its memory and its old time](L17-reverted-machine-reuses-tags.md), and its two sets reach depots that are cut off from each other. A mirror syncs with one depot and then with the other.
The maps are equal, so the second sends nothing, and the copy is not what that depot shows. The repair's copies are ordinary writes, so they put the mirror right once the depots meet.
If a fork is mended by replacing a store, as during an upgrade, the copy stays wrong until it syncs with no checkpoint.

## It could be prevented

A checkpoint vouches only for [its issuer's last write](../sync-checkpoints.md#when-a-map-is-not-enough). A hash of the last write of every clock would catch this while those writes are in a log.
Each replica would have to keep those hashes, and a checkpoint of 2,400 writers would grow by about 10 KB. That is not built.
