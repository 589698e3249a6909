# S1. A forged empty snapshot erases every record in the fleet

Status: partly mended

Scripts: `forged-snapshot-erases-unsent-writes --restart`, `no-room-for-the-copies`

## How it showed

A forged empty snapshot erases every record in the fleet, and writes that are saved after the revocation. `forged-snapshot-erases-unsent-writes`
`ChunkStager.beginJoin` and `SnapshotInstallation` believe any map. Refuse a snapshot or confirmation that claims more of the running clock than it wrote, and a train's reclaimed map beyond any depot's.
Traps: older clocks rightly come back ahead after a restore, and in L17 the running one does. The thief can call itself a depot.

## Cause

A map is believed, whoever sends it. Once a replica holds a tag it never takes a write with that tag, and a whole snapshot removes the values whose tags its reclaimed map covers.

## Mend

Nothing is refused, since a reverted machine ([L17](L17-reverted-machine-reuses-tags.md)) and a restored disk hear the same claims from honest peers, and a thief can call itself a depot. The writer defends itself instead.
When a map, a block or a staged snapshot has ticks of its running clock that it has yet to use, it leaves that clock at once, so what it saves from then on is under a clock that the thief never saw.
It then writes the writes that no peer had confirmed again (`UnsentCopies`): once it has caught up with that peer, or after 30 s, and in any case before it installs a snapshot or stops cleanly. Until then it counts no confirmation, so they stay in the log and count as unsent, and `wait_for=peer` waits until a peer has the copies. Only scripts cover those two ends: `log-is-cut-before-the-copies-are-made`, `neighbourly-train-cuts-its-log-before-the-copies` and `wait-for-peer-passes-on-a-forged-tag`.
In a fleet that has revoked somebody, ticks that it has used but never sent count the same. Elsewhere they may have come from a live copy of its disk.
A copy has only what still stands of its original (`WriteRemains`), and does away with it, so the fleet converges. The first version copied everything at once, and brought a deleted record back on a reverted machine.

**Still open.** The writes are lost if the writer restarts, or its wall clock jumps, between saving them and hearing the claim. That is exactly what a disk that was rolled back sees, and copying there would bring back replaced values in honest fleets.
They are also lost to a claim that stops short of its last tick, if it hears that before anybody has been revoked.
A train whose disk has no room for all the copies gets 507 for good, since no confirmation counts until all are made (`no-room-for-the-copies`). That came with this mend; counting the confirmations of what has been copied should end it.
Opening a new clock in each tunnel would close the first, at many times the lineage. Also, forged deltas under tags that the writer has used itself never reach it, so it differs from the fleet in the records that those name.
A forged snapshot can also still erase records that the fleet already had, as forged deletes can.

## Test

`ForgeryTest.writesThatWereSavedInATunnelOutliveASnapshotThatClaimsTheirTags` fails at 0b2edc2, and `WriteRemainsTest` holds copies against the merge rules. `forged-snapshot-erases-unsent-writes` passes; its mode `--restart` shows what is left. `RunningClockTest` covers claims that stop short.

## Attack

A hand-made stolen train forged deltas under an honest train's clock. A claim that stopped short of the train's last tick lost 5 of 20 saved writes, the copy of a patch that sets nothing left two replicas different, and a later version that put off the copies lost all 20 to a cut of the log or a clean stop; all three were mended and rechecked (the first only in a fleet that has revoked somebody, the second only where no sent value of that clock stands). An honest fleet with a revocation, neighbours, cuts, wipes and snapshots took 116,000 writes with no clock given up wrongly. The half with a restart is still open; a run showed that writes under a clock which the fleet has not heard of survive forged deltas and a restart, so a new clock for each tunnel is a mend left to try.

## Cost

Clients wait while the copies are written. A copy has a new tag, and appears in the change feed. On a reverted machine that sees no jump of its wall clock and needs a snapshot, a copy can bring back a value that was replaced in the time that it lost.
