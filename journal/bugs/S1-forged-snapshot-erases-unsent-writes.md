# S1. A forged empty snapshot erases every record in the fleet

Status: open

Scripts: `forged-snapshot-erases-unsent-writes`

## How it showed

A forged empty snapshot erases every record in the fleet, and writes that are saved after the revocation. `forged-snapshot-erases-unsent-writes`
`ChunkStager.beginJoin` and `SnapshotInstallation` believe any map. Refuse a snapshot or confirmation that claims more of the running clock than it wrote, and a train's reclaimed map beyond any depot's.
Traps: older clocks rightly come back ahead after a restore, and in L17 the running one does. The thief can call itself a depot.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
