# L10. A refused write exits with the code for "saved all the same"

Status: mended

Scripts: `refused-write-exits-as-saved`

## How it showed

A refused write exits with the code for "saved all the same". `refused-write-exits-as-saved`. `ExitCode.ofRefusal` gives 4 for any 503.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

A write that gets 503 exits with 1, and one that gets 500 with 5. A write that is saved exits with 0 even if its tag cannot be printed. `import` says which lines may have been saved. Defining an index no longer gets an error from work that follows the saving.

## Test

`OperatorIT.aWriteThatMustWaitIsNotReportedAsSaved` and `CommandLineIT.aWriteIsReportedAsSavedThough…`. The script passes.
The tests of the first mend were run on the code from before it, and failed.

## Attack

A conditional write at a restoring replica exits with 1, reads there with 4, and a write that gets a foreign 200 with 5. By reading, no refusal can follow the saving of a write. Nothing was found.

A later attack: Its script passes with `control`. Failed conditions and bad arguments gave the documented exit codes, and changed nothing.

## Cost

None.
