# N1081. Backups omit the notes of imports

Status: mended

Found by: a model tester's reading of df9984c0.

## How it showed

By reading. A replica that was restored from its backup lacked `owed/` and `imported/`. A value that a salvaged write had replaced could then come back from an absent peer, and a salvaged line could be imported twice. It was not shown on real processes.

## Cause

Both folders are newer than the backup's format.

## Mend

The backup's header carries both, in a field that 0.5.0 skips, and a restore under the same name puts them back. They are read before and after the snapshot is opened, since a note is deleted once its removals are saved.

Test: `ImportNotesTest`.

## What is left

The notes may have 32 MB in all, which is millions of salvaged writes. Beyond that a backup fails unless it may be partial.
