# N44. A train fetches the rest of a cut compacted transfer write by write

Status: open

Scripts: `cut-compacted-transfer-fetches-the-next-tunnel-write-by-write`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

If a compacted transfer is cut and the train moves to another depot, it fetches the rest write by write, however many there are.

What it takes: a cut in a compacted transfer.

## Cause

This comes from reading the code. `TransferNeed.planFor` chooses a tail whatever its size.

## What is left to try

No fix has been tried.
