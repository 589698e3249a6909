# N32. A passing read error stops a train's reads for the whole tunnel

Status: mended

Scripts: none

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

A read error that lasts under a second can make a train refuse reads for the rest of its tunnel.

What it takes: EIO for under a second.

## Cause

`Disk.readIfAble` takes unreadable for missing, and the sound memo is overwritten.

## Mend

`Disk.readIfAble` tried twice, with no pause. On a real disk it now tries for up to 10 s, which all the small files of a folder share. That covers the memo, the signed maps and the folder's identity alike.

Keeping an unreadable memo for a later start was proposed. It would be stale by then, since the run in between may have learnt of a backlog. So after 10 s the memo counts as destroyed, as before.

## Test

`RecoveryFromDamageTest.anErrorThatPassesDuringAStartCostsATrainNothing`. The finder's script passes on real processes.

## Cost

A start on a lasting bad sector in such a file takes 10 s longer.
