# L7. `resolve` destroys a value that nobody was shown

Status: mended

Scripts: `resolve-destroys-an-unseen-value`

## How it showed

`resolve` destroys a value that nobody was shown. `resolve-destroys-an-unseen-value`
A severity of 5 arrives while a person chooses between 1 and 2, and is gone everywhere. Both clients do it, and by the code the status page too. The write replaces whatever is shown *now*.
Make it conditional, or replace only the named tags. Trap: records from queries have no ETag, and fetching a fresh one mends nothing.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Both clients' `resolve` and the status page read the record again, and compare the write that the field shows with the one that the person was shown. If it is the same, they write with the fresh ETag as the condition, and go round again on 412.
Otherwise they refuse with 412. So it works for a record from a list. They also refuse if a value has arrived and lost, since a removal takes every value, and any write takes its own replica's. The command line's help and docs/api.md now give `--if-match`.

## Test

`TidelineTest.resolvingReplacesNoValueThatWonSinceTheRecordWasListed`, `PageIT.aChoiceDoesNotReplace…`, and "edits made in a tunnel" in `client-js`. The script passes, also with `control`.
The tests of the first mend were run on the code from before it, and failed.

## Attack

The first mend compared only the winner, and a choice of `null`, or a loser from the same replica, still destroyed an unseen value in both clients. `TidelineTest.resolvingReplacesNoValueThatArrivedSinceAndLost` holds that now. A bare `patch --resolves` without `--if-match` still can, as the help says.

A later attack: In both clients `resolve` still erased an unseen value that had lost, if the choice was null, or if that value had been written at the same replica. That was mended and rechecked. The status page was only read.

## Cost

One more read for each `resolve`, and a person must choose again when a new value has lost. In JavaScript the ids `.` and `..` cannot be read alone, so they cannot be resolved there, and get a clear error.
