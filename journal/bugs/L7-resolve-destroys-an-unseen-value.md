# L7. `resolve` destroys a value that nobody was shown

Status: open

Scripts: `resolve-destroys-an-unseen-value`

## How it showed

`resolve` destroys a value that nobody was shown. `resolve-destroys-an-unseen-value`
A severity of 5 arrives while a person chooses between 1 and 2, and is gone everywhere. Both clients do it, and by the code the status page too. The write replaces whatever is shown *now*.
Make it conditional, or replace only the named tags. Trap: records from queries have no ETag, and fetching a fresh one mends nothing.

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
