# N990. "Undoing a mistake" brings records back without their photos

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A defect was deleted, and its photo was reclaimed after the grace period. The runbook's import put the record back and exited with 0, but the photo answered 410. The next step removed the copy that had its bytes.

## Cause

An export has only references, and the import never asked whether the fleet had their bytes.

## Mend

After each batch, `ImportedFiles` asks the replica about its references, 32 at a time, and before the batch counts as saved. With `--files-from`, which the runbook now gives, it copies each missing file from the replica that made the export. Any that stay missing are named, and the exit code is 1. `ImportAtReplicaTest` has each outcome.

The first version copied by a plain upload. A tester showed that this undid later lines of the same batch, and failed in an append-only collection. An upload whose `If-Match` has the file's own ETag, which always got 412, now keeps the bytes and makes no write, if the field and the bytes are that file.

Reading a byte of each file would have told a reclaimed file from one out of reach, but would pull a chunk of every photo over a train's link. A shell loop in the runbook would have needed no flag, but ids may hold any character.

## What is left

A reference within an array or an object is not checked, since its file cannot be read there. A replica of 0.5.0 refuses the copies, which are then named as missing.
