# L6. A restoring replica says that nothing exists

Status: open

Scripts: `restoring-replica-answers-with-nothing`, `restoring-replica-says-that-nothing-matches`

## How it showed

A restoring replica says that nothing exists. `restoring-replica-answers-with-nothing`, `restoring-replica-says-that-nothing-matches`
Scans, queries and counts give an empty 200. `export` and `backup --overwrite` replace good files with empty ones, and exit 0. `If-None-Match: *` succeeds, and erases the real record everywhere.
Only `RecordReads.missing` tests the state. Rule 1. Trap: the runbook's "Undoing a mistake" exports from a restoring copy.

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
