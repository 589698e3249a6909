# C22. An interrupted whole snapshot starts over for ever

Status: mended

Scripts: `interrupted-snapshot-starts-over-for-ever`

## How it showed

An interrupted whole snapshot starts over for ever, if it is spread over more than `--reclaim-after`. `interrupted-snapshot-starts-over-for-ever`. Trap: just removing the check brings deleted records back.

## Cause

The pieces of a transfer have different maps, and the first can be brought level only with the tombstones made since. Depots reclaimed those regardless. The receiver's check is right: the first piece may hold a value whose tombstone the next source has dropped.

## Mend

A transfer that advances tells its depot the map of its first keys (`HoldReclaiming`). The depot holds back every checkpoint beyond it for one period (`ReclaimHolds`), saves that, and passes it on, since the train may go on at a depot that has never met it.
No checkpoint is held beyond ten periods. A transfer that stands still for over a period may start again. It then asks for three periods at each step, and the next time for all ten. Asking for that from the first would keep a large fleet's tombstones ten times as long for good.

## Test

`InterruptedSnapshotTest.aWholeOneFinishesAtADepotThatHasNeverHeardOfIt…` failed with the holds ignored. `oneWhoseTunnelsOutlastTheTombstones…` failed with the longer hold taken out. The script passes: 5.7 MB crossed, in four stays, for a snapshot of 5.4 MB.

## Attack

A new train and one that had been away moved between two depots at a period of 10 s, with deletes going on and restarts of all three. Each finished, and matched a model, also after 13 stays. With tunnels longer than the period it still started over for ever; after the mend it finished in its eighth stay.

## Cost

One new message, of version 5, about once a minute in a long transfer. Tombstones can stay ten times as long throughout the fleet, for one slow train, or for a stolen one until it is revoked. An older depot does not hold back, and an older train does not ask.
