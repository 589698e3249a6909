# C26. A batch of under 1 MB gets 413 with the disk empty

Status: open

Scripts: `batch-of-small-puts-is-refused-with-room`

## How it showed

A batch of under 1 MB gets 413 with the disk empty. `batch-of-small-puts-is-refused-with-room`. This is the README's "one breach" of promise 5. Trap: splitting it breaks all-or-nothing.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not mended, and no code was tried. The conflicting value must stay, so the put cannot use a tombstone for all fields, and must name the 500 others of the same write. That is five million tombstones, which `applyLocal` shows at one instant from memory.
Sharing the lists of names between records would shrink the writes but not the tombstones, and so only moves the edge. Applying the batch in steps lets readers see half of it.
It takes either a tombstone for "all fields but these", which older releases cannot read, or a local commit that is staged on disk and installed at once, as a snapshot is.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
