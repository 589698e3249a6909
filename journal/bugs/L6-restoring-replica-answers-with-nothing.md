# L6. A restoring replica says that nothing exists

Status: mended

Scripts: `restoring-replica-answers-with-nothing`, `restoring-replica-says-that-nothing-matches`

## How it showed

A restoring replica says that nothing exists. `restoring-replica-answers-with-nothing`, `restoring-replica-says-that-nothing-matches`
Scans, queries and counts give an empty 200. `export` and `backup --overwrite` replace good files with empty ones, and exit 0. `If-None-Match: *` succeeds, and erases the real record everywhere.
Only `RecordReads.missing` tests the state. Rule 1. Trap: the runbook's "Undoing a mistake" exports from a restoring copy.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`PartialAnswers` refuses with 503 whatever rule 1 lists, by the state that was taken before the view. Live queries look at the state before each run, and end.
The store keeps a put as it keeps a patch, so `PutsWhileRestoring` remembers which records were put here in this spell of restoring, across restarts; such a record is shown if all its values were written here since.
`allow_partial` is in the API, both clients, the command line and the runbook's "Undoing a mistake". The crews' page always gives it, and says that its list is incomplete.

## Test

`RestoringTest`, `OperatorIT.aFileIsOverwrittenOnlyOnRequest`, `CrewPageIT.aCrewWithANewDisk…`, a test in `client-js`, and the audit's scenario of a new fleet. Both scripts pass.
The tests of the first mend were run on the code from before it, and failed.

## Attack

On a wiped train, the read routes, HEAD, `wait_for` with its own tag, a patched and a deleted record, conditions in a batch, and the commands with and without `--allow-partial` were tried. All answered as rule 1 says. A partial backup came up as restoring once it was restored. A record that was put again kept its old place among the 10,000, and so could get 503 at once. That is mended (`RestoringTest.aRecordThatIsPutAgain…`, which fails without it).

A later attack: Every read route in the OpenAPI file was called on a wiped train, and each answered as rule 1 says. A record that had just been put again could get 503, which was mended and rechecked. One that 10,000 later puts have pushed out still gets 503, though rule 1 has no such limit. The script passes with `control`.

## Cost

Availability: a restoring replica refuses most reads and all conditions, unless they allow a partial answer. It remembers the last 10,000 records that were put, in a new file, `own-puts`, which is checksummed but not synced; any other gets 503.
The crews' page needs a replica of this release, since older ones refuse the parameter.
