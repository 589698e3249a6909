# N22. Unsent writes in an old backup never leave the restored train

Status: open

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

With TLS, the unsent writes in a backup made by 0.3.0 never leave the train that is restored from it.

What it takes: TLS; a 0.3.0 backup.

## Cause

This comes from reading the code. That backup has no parcels, and the train's snapshot is refused.

## What is left to try

No fix has been tried.
