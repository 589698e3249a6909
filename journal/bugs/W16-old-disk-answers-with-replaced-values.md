# W16. An old disk answers with replaced values until a peer tells it that it is old

Status: open

Scripts: `check-history`

## How it showed

An old disk answers with replaced values until a peer tells it that it is old. B19 in `check-history`
A rolled-back image cannot be told from a restart, so that part has no fix. A folder that was copied back can be: see rule 2. Trap: on a file system that keeps neither inodes nor times of birth stable, an ordinary restart must not pass for a copy.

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
