# C56. After root has run `salvage`, the service cannot start

Status: mended

Found by: the tester of the operator's tools.

Scripts: none

## How it showed

Root, with a umask of 077, ran the runbook's `tideline salvage`. The service's own user could then not read the file `printed`, and the replica did not start until that was given to it.

## Cause

Unlike `restore`, the command left its files to whoever ran it.

## Mend

Run as root, it gives all that is in `salvage/` and `store/` to those folders' owner, also if it fails.

## Test

`SalvageCommandIT` fails without the mend. The tester's script passes.

## Attack

A tester ran `salvage` as root under umask 077: after damage to the log, after damage to the log and the store with a kill, and on a folder that had yet to be set aside, which was refused. No file was left to root, and the service started.

## Cost

None.
