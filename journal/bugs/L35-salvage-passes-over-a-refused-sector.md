# L35. `salvage` passes over a refused sector in silence

Status: mended

Found by: the tester of the operator's tools.

Scripts: none

## How it showed

A bad sector had stranded 300 of a train's writes. While `tideline salvage` ran, the disk refused one more sector of that log, which it gave before and after.
The command exited with 0, and `accept-loss` needed no `--force`. After the import 14 intact writes were missing everywhere, and the runbook's last step took away their only copy.

## Cause

A refused sector reads as zeros, so that the rest can still be read. The command warned of a store's gaps, but never asked whether a log's were refusals, and marked each log as printed.

## Mend

If a read was refused in a log that has writes which the replica lacks, the command still prints all that it can. But it then says so, exits with 1, and marks no log, so `accept-loss` goes on refusing.

## Test

`RecoveryFromDamageTest.aPrintThatTheDiskHasCutShortSaysSo` fails without the mend. The tester's script passes, with a sector and with the whole file.

## Attack

With a sector that was refused for good, three runs exited with 1, and after `--force` only that sector's writes were missing. When the sector came back, before the import or after it, nothing was missing, doubled or brought back.

## Cost

If the sector is never given again, the operator needs `accept-loss --force`, or a copy made by a tool such as `ddrescue`. The message says so.
