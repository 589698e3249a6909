# N4. Reissued writes stay parked, and are copied again

Status: mended

Scripts: none

## How it showed

A model testing d8a37b6d found it, and seeds 710000000801 and 710000002253 showed it. After `accept-loss` had copied five parked writes, depots went on handing the originals to each other. Roll calls waited for them, and a second `accept-loss --force` copied them again, which undid their deletes.

## Cause

`ReissuedParcels` dropped the originals and remembered nothing, so a peer that had yet to drop them sent them back. `ParcelRescue` never asked whether a write had a copy. And a copy could be recognised only from the first original of its run, which a replica forgot at a restart or might never have had.

## Mend

`CopyFinder` answers from the map alone which writes have copies, and both classes ask it. A replica remembers what it has dropped, and does not park that again. After a restart it may park such a parcel once more, and drops it within five seconds. It keeps the parcel of an original that a linked peer has logged, since that peer's snapshot relies on it.

The first plan was to search the ticks before a parked write for one that gives a held clock's id. An id has only 40 free bits, so in a large fleet that search would now and then match by chance and drop a write. Each run therefore gets two marks, as in the unreleased work of f4bca686.

## Test

`ReissuedOnceTest.depotsDoNotHand…` and `aRestartedDepotKnows…` failed without the fix. The finder's script passes.

## Cost

Each run of copies adds two clocks, and two writes that a change feed shows as patches of no fields. The copies' clock is named as before, so d8a37b6d still drops the originals. Copies that d8a37b6d made have no marks, and are recognised only from their first original.
