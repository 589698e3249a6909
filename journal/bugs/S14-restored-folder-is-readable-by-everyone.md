# S14. A folder that is made for a restore is readable by everyone

Status: mended

Scripts: none

## How it showed

By reading the runbook. It had the operator make the folder for `tideline restore` with `install -d`, whose mode is 755, so every local user could read all records.

## Cause

That one command lacked `-m 700`. A replica closes a folder that it makes itself, and leaves one that the operator made as it is.

## Mend

The runbook's command has `-m 700`.

## Test

`RunbookFoldersTest`, which failed without the mend.

## Attack

A folder that `restore` makes itself has mode 700, and exports and backups have 600. No other command in the documents makes an open data folder.

## Cost

None.
