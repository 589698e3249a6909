# N201. An only depot on a new disk never catches up if its trains' unsent writes do not fit twice

Status: open

Scripts: none

## How it showed

A model found it with the small disks of `simulate --wider`. The fleet's only depot gets a new disk, and its trains have more unsent writes than fit in half of that disk. The depot fills its disk and stays `restoring`, although the records themselves would fit many times. With its old disk, the same depot takes the same writes bit by bit.

## Cause

A depot keeps two copies of each unsettled write in its outbox. An only depot settles writes alone, but not until it has caught up, because it may have forgotten another depot (`Replica.isOnlyDepot`). It cannot catch up without those writes, so each step waits for the other.

## Mend

None was tried. The depot could settle alone once every member of the roster has answered its roll call and none has named another depot. Settling any earlier would let trains drop writes that only one depot has.

## Test

`SmallOnlyDepotTest.soDoesADepotOnANewDisk` is expected to fail, and the other case there is its control.
