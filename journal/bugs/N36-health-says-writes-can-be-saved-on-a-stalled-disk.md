# N36. The health check says that writes can be saved on a stalled disk

Status: open

Scripts: `health-says-writes-can-be-saved-on-a-stalled-disk`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

`/health` goes on answering 200 while the disk is stalled and no write can be saved.

What it takes: a stalled disk.

## Cause

This comes from reading the code. `StatusCalls.health` asks only whether the disk is full.

## What is left to try

No fix has been tried.
