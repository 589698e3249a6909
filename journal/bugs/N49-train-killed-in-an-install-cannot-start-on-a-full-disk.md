# N49. A train killed in an install cannot start on a full disk

Status: open

Scripts: `train-killed-in-an-install-cannot-start-on-a-full-disk`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

A replica that is killed while it installs a snapshot cannot start while its disk is full.

What it takes: a kill in an install, then a full disk.

## Cause

This comes from reading the code. `StoreRecovery.run` does not guard `raise`.

## What is left to try

No fix has been tried.
