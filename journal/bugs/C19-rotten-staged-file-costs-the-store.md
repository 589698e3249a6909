# C19. A rotten staged file costs the whole sound store

Status: mended

Scripts: `rotten-staged-file-costs-the-store`

## How it showed

A rotten staged file costs the whole sound store. `rotten-staged-file-costs-the-store`. Verify before the install. Trap: RocksDB's own check reports it as damage to the store.

## Cause

Staged files were verified only when a restart found them.

## Mend

Each is read through just before the install, on the installer's threads. A bad one is a `MalformedException`, so the transfer is thrown away, and the store is not blamed.

## Test

`StoreDamageTest.aStagedFileThatHasRottedIsNeverInstalled` failed without the mend. The script passes, also with `--control`.

## Attack

Reran the script, and failed writes, syncs and reads of staged files. The store was never blamed.

## Cost

An install reads all its files once more, while the replica's streams are stopped. Not measured.
