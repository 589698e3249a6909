# N45. The depot that caught up last offers no compacted transfer

Status: open

Scripts: `depot-that-caught-up-last-offers-no-compacted-transfer`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

If writes stop after a partition between depots, the depot that caught up last offers no compacted transfer.

What it takes: writes stop after a partition.

## Cause

This comes from reading the code. `Confirmations.noteHeldByDepot` counts only what was logged when the fellow's map came.

## What is left to try

No fix has been tried.
