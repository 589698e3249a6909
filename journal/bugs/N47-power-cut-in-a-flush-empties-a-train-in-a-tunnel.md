# N47. A power cut in a flush empties a train in a tunnel

Status: open

Scripts: `power-cut-in-a-flush-empties-a-train-in-a-tunnel`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

If a power cut tears the last sector of the store's `MANIFEST`, a train refuses reads for the rest of its tunnel.

What it takes: a power cut tears the sector being written.

## Cause

This comes from reading the code. Unlike the log, the `MANIFEST` has no copy of its last sector.

## What is left to try

No fix has been tried.
