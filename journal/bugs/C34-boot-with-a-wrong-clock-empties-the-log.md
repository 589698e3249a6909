# C34. One boot with a wrong wall clock empties a depot's whole log

Status: open

Scripts: `boot-with-a-wrong-clock-empties-the-log`

## How it showed

One boot with a wrong wall clock empties a depot's whole log, so every absent train needs a snapshot. `boot-with-a-wrong-clock-empties-the-log`. Age the log by running time, as `Reclaimer` does.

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
