# C27. A small disk fills with replaced values, and never recovers

Status: open

Scripts: `small-disk-never-recovers`

## How it showed

A small disk fills with replaced values, and never recovers. `small-disk-never-recovers`. `CompactionTuner` waits for 1 GB, whatever the disk.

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
