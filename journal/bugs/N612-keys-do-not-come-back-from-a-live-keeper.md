# N612. Keys do not come back although their keeper is up

Status: open

Scripts: `keys-do-not-come-back`

Found by: a model that traced the double saves in five recorded runs of 7becd0a9, and then showed them on real processes.

## How it showed

A replica on a new disk had been `current` for 12 s. A retry was saved again, and a deleted record came back. We had put all such failures down to what is left of N6, without reading them.

## Causes, and the fixes to try

- `ReceiptExchange.answer` passes a train's question on for one hop only, so a keeper that is two depots away is never asked. It should pass it on until all have had it.
- `CopyFile.add` never syncs, yet the keeper confirms the copies. Its power cut six seconds later lost them. It should sync them in batches.
- By reading, `ReturnedReceipts.areWanted` is set only if a peer that keeps keys links while the replica is restoring, and is not saved. So a replica that is refilled by an earlier build, or restarts after its refill, never asks. It should be set at the start, and saved.

## Test

The script shows the first cause. The finder's script for all three is kept as [a patch](../attempts/N600-N601-N612-scripts.patch).
