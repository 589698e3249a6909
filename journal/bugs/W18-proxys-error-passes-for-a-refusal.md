# W18. A proxy's 502 or 504 is reported as "nothing was written"

Status: open

Scripts: `proxys-error-passes-for-a-refusal`

## How it showed

A proxy's 502 or 504 is reported as "nothing was written", though it was. `proxys-error-passes-for-a-refusal`. Tell a replica's answer by its `Tideline-State`.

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
