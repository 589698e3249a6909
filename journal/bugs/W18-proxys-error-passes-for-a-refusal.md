# W18. A proxy's 502 or 504 is reported as "nothing was written"

Status: mended

Scripts: `proxys-error-passes-for-a-refusal`

## How it showed

A proxy's 502 or 504 is reported as "nothing was written", though it was. `proxys-error-passes-for-a-refusal`. Tell a replica's answer by its `Tideline-State`.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

In both clients and both pages, an answer without `Tideline-State` is no answer. That goes for a proxy's 404 too, which passed for a missing record. The first mend asked this only of errors, and the attacker emptied an export with a proxy's empty 200.

## Test

`TidelineTest.aProxysAnswerSaysNothingOfAWriteOrARecord`, and its like in `client-js`. The script passes in all three modes, as does the attacker's `proxys-empty-200-empties-an-export`.
The tests of the first mend were run on the code from before it, and failed.

## Attack

A 200 without `Tideline-State` was still believed: an empty one made `export --overwrite` empty the good file and exit with 0, and `query --count` printed 0. That was mended, and the export was rechecked. The new commands still work against 0b2edc2.

## Cost

A proxy must pass the header on, as they do unless told otherwise.
