# S3. 2.5 MB of made-up clocks end all linking, for ever

Status: open

Scripts: `made-up-clocks-end-all-links-for-ever`

## How it showed

2.5 MB of made-up clocks end all linking, for ever. `made-up-clocks-end-all-links-for-ever`
`WireFields.bounded` limits a map, and `LogWriter.fit` does not. Trap: with one shared cap, the thief fills it and honest clocks are refused.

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
