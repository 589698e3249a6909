# W1. One flipped bit in the join's scratch file installs a value that nobody wrote

Status: open

Scripts: `flipped-bit-in-join-installs-wrong-value`

## How it showed

One flipped bit in the join's scratch file installs a value that nobody wrote, or removes records, and the train says `current`. `flipped-bit-in-join-installs-wrong-value`, also with `--held`
`SpillFile` has no checksum, and `IncompletePages` and `EntryBuffer` use it too. Traps: it is read in pieces at random places, and `StoreDamagedException` would condemn a sound store.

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
