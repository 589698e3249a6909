# W13. One write from a clock that is years ahead spoils `latest` for good

Status: open

Scripts: `one-wrong-clock-breaks-latest-for-good`

## How it showed

One write from a clock that is years ahead spoils `latest` for good. `one-wrong-clock-breaks-latest-for-good`
Every replica adopts that stamp, and from then on an older reading can erase a newer. Trap: a later write to that same record must still win, and `latest` writes read nothing. Design it with S2.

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
