# N94. A small log causes one snapshot after another

Status: open

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

In `--damage` seed 730000001488 on d8a37b6d, a train was not `current` after a minute under load. It installed three snapshots in the last 25 s, and converged afterwards.

## Cause

Its depot's log held 20 kB, and the size limit overrides a lease. Each snapshot took about 10 s, in which more than that was written. So the writes since the snapshot had gone when it ended.

## Mend

None was built. A lease could be let overrun `--log-max-size`, but one slow train could then fill a depot's disk. The check that fails such a seed was left as it is.

## Test

`SmallLogTest` is expected to fail.

## Cost

None.
