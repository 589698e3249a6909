# N46. A train's own writes make its whole snapshot start again

Status: open

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

In a quiet fleet, a train's own writes can make its slow snapshot start again.

What it takes: a quiet fleet; a slow snapshot.

## Cause

This comes from reading the code. `ReclaimExchange.holdIfAdvancing` lets depots reclaim over them.

## What is left to try

No fix has been tried.
