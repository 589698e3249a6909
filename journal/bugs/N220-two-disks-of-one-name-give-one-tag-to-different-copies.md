# N220. Two disks of one name give one tag to different copies

Status: mended

Found by: a random simulation, which a model traced.

## How it showed

In `--damage` seed 632713266986 on 827f8de2, `accept-loss` ran on two clones of a train, and one tag then named two different writes. Replicas that took different ones could differ for good. No clone is needed: a disk that is restored after the command, and is given the command again, does the same.

## Cause

`ParcelRescue` derived the clock of a run of copies from the replica's name and the first original. But what a copy replaces depends on the writes that its reissuer holds, so the two disks made different copies under one clock.

An earlier seed had shown two clones making equal copies. That was wrongly put down to the simulator alone.

## Mend

The clock is always drawn at random. Replicas already find copies by the two marks that precede each run, and two runs of one write are already handled as twins.

## Test

`ReissuedOnceTest.twoDisksOfOneNameGiveTheirCopiesDifferentTags` failed with the seed's message before the fix.

## Cost

Build d8a37b6d recognises copies only by the derived clock. If it has parked the originals, it keeps them until it is upgraded, and `accept-loss` there would copy them again.
