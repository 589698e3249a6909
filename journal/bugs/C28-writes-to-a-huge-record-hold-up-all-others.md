# C28. One batch holds up every write for 32 to 47 s

Status: open

Scripts: `writes-to-a-huge-record-hold-up-all-others`

## How it showed

One batch holds up every write for 32 to 47 s. `writes-to-a-huge-record-hold-up-all-others`. `RecordEdits.takeInParts` reads the record again for each part, on the commit lane.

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
