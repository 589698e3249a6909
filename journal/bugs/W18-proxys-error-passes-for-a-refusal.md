# W18. A proxy's 502 or 504 is reported as "nothing was written"

Status: mended

Scripts: `proxys-error-passes-for-a-refusal`

## How it showed

A proxy's 502 or 504 is reported as "nothing was written", though it was. `proxys-error-passes-for-a-refusal`. Tell a replica's answer by its `Tideline-State`.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

In both clients and both pages, an error without `Tideline-State` is no answer, and so is a success that cannot be read. That goes for a proxy's 404 too, which passed for a missing record.

## Test

`TidelineTest.aProxysAnswerSaysNothingOfAWriteOrARecord`, and its like in `client-js`. The script passes in all three modes.

## Attack

None yet.

## Cost

A proxy that strips the header turns every refusal into `NoAnswer`.
