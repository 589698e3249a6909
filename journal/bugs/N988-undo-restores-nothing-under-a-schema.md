# N988. One invalid record stops "Undoing a mistake"

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A merge had left one of 50 defects invalid. After all were deleted, the runbook's import brought none back, and its `--skip 0` failed again. A valid record of over 1 MiB did the same.

## Cause

The import ended at the first 422. A large record is sent as a put and patches, and the schema judged the put alone.

## Mend

The import leaves out an export's record that breaks a rule, names it, goes on, and exits with 1. The replica checks a batch's record only after its last line, since all lines are saved at one instant. `ImportAtReplicaTest` and `RulesTest` show both.

Letting an admin's import pass the schema would restore every record, but no token is above the rules today.

## What is left

The feed and the history show each line, so they can show a step that the schema would refuse by itself. A record of over 2 MiB cannot be checked, and is left out.
