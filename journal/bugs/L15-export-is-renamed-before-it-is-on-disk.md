# L15. `export FILE` renames without syncing

Status: open

Scripts: `export-is-renamed-before-it-is-on-disk`

## How it showed

`export FILE` renames without syncing, so a power cut can leave an empty file in place of the last good one. `export-is-renamed-before-it-is-on-disk`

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
