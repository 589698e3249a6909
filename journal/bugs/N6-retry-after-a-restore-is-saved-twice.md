# N6. A retry after a restore is saved twice

Status: open

Scripts: `retry-after-a-restore-is-saved-twice`, `retry-after-a-restore-is-saved-twice --empty`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

Idempotency keys are neither backed up nor replicated. A retry at a replica that has been restored or given a new disk is saved again, and can bring a deleted record back.

What it takes: a restore or a new disk.

## Cause

This comes from reading the code. Receipts are neither backed up nor replicated.

## What is left to try

A fix was written but not merged, since it had no simulator sweep and no test against d8a37b6d. In [the patch](../receipts-that-travel.patch), backups carry receipts and a peer keeps copies of them. Its three unit tests pass. It costs a new family of messages, about 1.5 MB for each peer, and a wait of up to 5 s for keyed writes while a replica is restoring.
