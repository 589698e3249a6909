# N83. `unsent_writes` leaves out a blind write for a moment

Status: mended

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

In `--damage` seed 388497623113 on a32b9f68, a train said that two writes were unsent while no depot had three.

## Cause

A parked write enters the log on the commit lane, and the loop counts it as written a moment later. In between it counted as neither.

## Mend

After damage, `Confirmations` also counts own unsettled writes that are logged and not yet noted as written. The unreleased work marked each commit that might admit a write, and missed a path at its first attempt. Counting from the log covers streams, parcels and snapshots alike.

## Test

`UnsentBlindWritesTest`, from the unreleased work.

## Cost

None.
