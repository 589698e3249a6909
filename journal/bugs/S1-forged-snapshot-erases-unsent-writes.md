# S1. A forged empty snapshot erases every record in the fleet

Status: partly mended

Scripts: `forged-snapshot-erases-unsent-writes --restart`

## How it showed

A forged empty snapshot erases every record in the fleet, and writes that are saved after the revocation. `forged-snapshot-erases-unsent-writes`
`ChunkStager.beginJoin` and `SnapshotInstallation` believe any map. Refuse a snapshot or confirmation that claims more of the running clock than it wrote, and a train's reclaimed map beyond any depot's.
Traps: older clocks rightly come back ahead after a restore, and in L17 the running one does. The thief can call itself a depot.

## Cause

A map is believed, whoever sends it. Once a replica holds a tag it never takes a write with that tag, and a whole snapshot removes the values whose tags its reclaimed map covers.

## Mend

Nothing is refused, since a reverted machine ([L17](L17-reverted-machine-reuses-tags.md)) and a restored disk hear the same claims from honest peers, and a thief can call itself a depot. The writer defends itself instead.
When a map, a block or a staged snapshot has ticks of its running clock that it has yet to use, it stops committing, writes every write that no peer had confirmed again under a new clock (`UnsentCopies`),
and only then installs anything. Each copy does away with its original, so the fleet converges. What it saves from then on is under a clock that the thief never saw.

**Still open.** The writes are lost if the writer restarts between saving them and hearing the claim, or if the claim stops short of its last tick. To the writer, the first is exactly what a disk that was rolled back sees,
and the second what a lost confirmation looks like. Copying in those cases would bring back values that have since been replaced, in honest fleets. Telling them apart takes a hash or a signature for each clock's writes.
The same holds for forged deltas under an honest clock. A forged snapshot can also still erase records that the fleet already had, as forged deletes can.

## Test

`ForgeryTest.writesThatWereSavedInATunnelOutliveASnapshotThatClaimsTheirTags` fails at 0b2edc2. `forged-snapshot-erases-unsent-writes` passes; its mode `--restart` shows what is left.

## Attack

None yet.

## Cost

Clients wait while the copies are written. A copy has a new tag, appears in the change feed, and brings its value back if its original had arrived, unconfirmed, and been replaced.
