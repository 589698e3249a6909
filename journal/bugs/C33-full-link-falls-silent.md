# C33. Healthy links fall silent on a full link with a short queue

Status: open

Scripts: `full-link-falls-silent`

## How it showed

Healthy links fall silent on a full link with a short queue. `full-link-falls-silent`. It costs only time.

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
