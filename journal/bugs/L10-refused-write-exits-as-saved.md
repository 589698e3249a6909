# L10. A refused write exits with the code for "saved all the same"

Status: open

Scripts: `refused-write-exits-as-saved`

## How it showed

A refused write exits with the code for "saved all the same". `refused-write-exits-as-saved`. `ExitCode.ofRefusal` gives 4 for any 503.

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
