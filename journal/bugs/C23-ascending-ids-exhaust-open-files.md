# C23. Ids that only ascend use up the open files

Status: open

Scripts: `ascending-ids-exhaust-open-files`

## How it showed

Ids that only ascend use up the open files, after about 45 days, and it cannot start again. `ascending-ids-exhaust-open-files`. The last level is never merged, and `max_open_files` has no bound.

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
