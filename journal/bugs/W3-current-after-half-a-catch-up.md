# W3. `current` after half a catch-up

Status: open

Scripts: `current-after-half-a-catch-up`

## How it showed

`current` after half a catch-up. `current-after-half-a-catch-up`
Two depots and a train say `current` and 404 with 4,001 of 8,002 records, once the source's link breaks. Targets live in the session's `CatchUpDeadlines`. Rule 5.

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
