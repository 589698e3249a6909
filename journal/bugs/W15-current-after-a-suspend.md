# W15. After a suspend, `current` for 8 s, "as of 1 s ago"

Status: open

Scripts: `current-after-a-suspend`

## How it showed

After a suspend, `current` for 8 s, "as of 1 s ago". `current-after-a-suspend`. The monotonic clock stands still in sleep.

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
