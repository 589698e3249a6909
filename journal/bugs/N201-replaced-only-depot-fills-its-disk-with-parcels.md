# N201. An only depot on a new disk never catches up if its trains' unsent writes do not fit twice

Status: mended

## How it showed

A model found it with the small disks of `simulate --wider`. The fleet's only depot gets a new disk, and its trains have more unsent writes than fit in half of that disk. The depot fills its disk and stays `restoring`, although the records themselves would fit many times. With its old disk, the same depot takes the same writes bit by bit.

## Cause

A depot keeps two copies of each unsettled write in its outbox. An only depot settles writes alone, but not until it has caught up, because it may have forgotten another depot (`Replica.isOnlyDepot`). It cannot catch up without those writes, so each step waits for the other.

## Mend

The depot now also settles alone while a level peer that has sent it the roster is linked, if that roster names no other depot. Catching up with that peer, which it used to wait for, told it nothing more about other depots. The first version left a fleet with no level replica stuck, because `accept-loss` first fetches those same writes. So after that command any peer's roster will do.

## Test

Two cases of `SmallOnlyDepotTest` fail without the fix, and the first is their control. It was not tried on real processes.

## Cost

None is known.
