# C26. A batch of under 1 MB gets 413 with the disk empty

Status: open

Scripts: `batch-of-small-puts-is-refused-with-room`

## How it showed

A batch of under 1 MB gets 413 with the disk empty. `batch-of-small-puts-is-refused-with-room`. This is the README's "one breach" of promise 5. Trap: splitting it breaks all-or-nothing.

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
