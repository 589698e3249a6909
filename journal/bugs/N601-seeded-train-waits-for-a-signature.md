# N601. A train that was seeded from an offline train's backup cannot deliver

Status: open

Found by: a model that tested 7becd0a9, on real processes with TLS.

## How it showed

The new train's own writes stayed parked at the depot while the original train was away. It was seen twice. The control was not run, and the cause was not traced.

## Test

None runs in CI. The finder's script is kept as [a patch](../attempts/N600-N601-N612-scripts.patch).
