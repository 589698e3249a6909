# N45. The depot that caught up last offers no compacted transfer

Status: mended

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

If writes stop after a partition between depots, the depot that caught up last offers no compacted transfer.

What it takes: writes stop after a partition.

## Cause

`Confirmations.noteHeldByDepot` counts only what was logged when the fellow's map came.

## Mend

A depot looks again at each linked depot's last map twice a second, until all of it is counted. That settles no write, since the map may be old.

## Test

`CompactionTest.aDepotThatCaughtUpAfterTheLastWriteOffersACompactedTransfer` takes the place of the script.

## Cost

One comparison of maps for each linked depot, twice a second. Its time was not measured.
