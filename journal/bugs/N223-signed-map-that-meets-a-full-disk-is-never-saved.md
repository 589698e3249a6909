# N223. A signed map that meets a full disk is never saved

Status: mended

Found by: a random simulation, which a model traced.

## How it showed

In plain seed 2210000515, on 2f288284 with the fixes of N22 and N91, a train had the only copies of some writes and no signature for them. Its replaced depot refused them for good. Until N91 was fixed, the simulated operator's `accept-loss` could hide this.

## Cause

The train's disk was full for five seconds as the signed maps arrived. `CarriedSignatures` ignored the failed save. The writes were logged once there was room, no later map came, and a restart then forgot the proof.

## Mend

A failed save is tried again twice a second, until it or a later one succeeds.

## Test

`SignedRelayTest.aSignedMapThatFoundTheDiskFull…` failed before the fix.

## Cost

None.

## What is left

A train that is killed after logging such writes, and before the retry succeeds, lacks the map until it next stays at a depot that has those writes.
