# N52. An interrupted restore passes for a whole one

Status: mended

Found by: the tester of the operator's tools, a model.

## How it showed

`restore` of a train's backup got SIGTERM near its end. `verify` called the folder sound, and the train started. Under TLS it never delivered its unsent writes, nor any later one, and both ends said `current`.

## Cause

The store and the log were installed before the parcels, and nothing marked the folder as unfinished. A comment said that a killed restore leaves an empty replica, which had stopped being true when backups gained parcels.

## Fix

`restore` makes the file `restore-unfinished` first and removes it last. `DataFolder` opens no folder that has it, so `serve`, `verify`, `salvage` and a second `restore` all say to empty the folder and restore again.
Restoring the parcels first was rejected: they come last in the backup, and a folder with only some of them is no better.

## Test

`UnfinishedRestoreTest`.

## Cost

Three more fsyncs in a restore.
