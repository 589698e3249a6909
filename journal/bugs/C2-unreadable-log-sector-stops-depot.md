# C2. One unreadable sector makes a crash loop

Status: open

Scripts: `unreadable-log-sector-stops-depot`, `unreadable-store-sector-stops-replica`, `unreadable-sector-prevents-start`

## How it showed

One unreadable sector makes a crash loop. `unreadable-log-sector-stops-depot`, `unreadable-store-sector-stops-replica`, `unreadable-sector-prevents-start`
Even in a file that is said not to matter. Two earlier mends lost writes, so read DISK-FAULTS.md first.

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
