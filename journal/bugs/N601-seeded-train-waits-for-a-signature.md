# N601. A train that was seeded from an offline train's backup cannot deliver

Status: open

Found by: a model that tested 7becd0a9, on real processes with TLS.

## How it showed

The new train's own writes stayed parked at the depot while the original train was away. It was seen three times, and the control passes. Both ends say `current` meanwhile.

## Cause

By reading, the original's unsent writes lie below the restored log's start, and the seeded train cannot sign for them, so `WriteCheck.unsignedInSnapshot` refuses its snapshot. The original could sign its unsettled parcels as it makes the backup.

## Test

None runs in CI. The finder's script is kept as [a patch](../attempts/N600-N601-N612-scripts.patch).
