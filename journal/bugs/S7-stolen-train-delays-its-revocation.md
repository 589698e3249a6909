# S7. A thief holds off its own revocation

Status: open

Scripts: `stolen-train-delays-its-revocation`

## How it showed

A thief holds off its own revocation, and the withdrawal of tokens, with badly signed lists. `stolen-train-delays-its-revocation`
They are checked on the lane that watches the files, under `RevocationStore`'s lock.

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
