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

Nobody but the author has tried it.

## Cost

None.
