# One tag, two writes

This describes release 0.3.0. [Forks](forks.md) have replaced it.

**The problem.** A map names tags, and no replica takes a second write with a tag that it holds. Two things break the rule that a tag names one write. A thief forges ticks that a train has yet to use
([S1](bugs/S1-forged-snapshot-erases-unsent-writes.md)), or a machine that was reverted with its memory uses its ticks again ([L17](bugs/L17-reverted-machine-reuses-tags.md)). The train's real writes then count as sent, and are never taken.
But a disk that was merely rolled back hears the very same map from honest peers, and there the writes are the same. Writing them again would bring back values that have since been deleted.

**The mend is to look.** A peer's map confirms no write that the peer has not acknowledged until the two have compared those writes (`TagCheck`, and [the protocol](../docs/protocol.md#comparing-writes)).

| the peer | and so |
|---|---|
| has the same writes in its log, or its records show that it had them | they are confirmed |
| has other writes in its log | it sends what stands of those. The writer writes both sets again under new clocks, and each copy does away with its original, so replicas agree whichever set they were given. |
| no longer has them in its log, and its records show that it never had the writer's | the writer writes its own again. It can get the other set only with a new store, so it then cuts its log, and gives its store up as if that were damaged. |
| cannot tell: it is of an older release, or has reclaimed tombstones beyond those ticks | see below |

**When nobody can tell,** the writer goes by what it knows that it never handed out. It saves that in `memo` whenever it is cut off, and after a crash believes it only if no link was up ([W28](bugs/W28-crash-and-revocation-bring-back-a-deleted-record.md)). It writes again if the peer's claim goes beyond that, and a disk that was rolled back or copied is not the likely cause:
either somebody has been revoked since the writer was last in contact, or the claim has ticks beyond the last of a clock that is this process's, or whose process stopped cleanly. It first catches up, so as to copy only what still stands. While it knows of a backlog that it lacks, only a whole snapshot or a full disk ends that wait. Otherwise a clean stop does too, or 30 s.

An open dispute is saved too, and taken up again after a crash. A replica also leaves its clock when it hears of a revocation, so that nothing which the thief said of that clock can touch a later write.
And it keeps in mind the writes that it made while it was out of touch before that (`ExposedWrites`), since a peer on its own side of a partition may confirm them. If ticks beyond the last of their clock turn up later, it writes them again.

Writes in a log that was set aside cannot be shown to a peer, since the new log has yet to take them. They are held against the replica's own store instead, once a peer has given it their tags (`SalvagedOwnWrites`).
If the store is sound it has them already, and shows nothing. Those before the damage are then compared from the set-aside log after all, and are disputed only if they differ (`StrandedWrites`).

| option | why it lost |
|---|---|
| A new clock for each tunnel, which a thief cannot name | 2,340 trains in 50 tunnels a day make the lineage 50 times as large, or 3 GB a year, in every replica's memory. Nor does it help a machine that is reverted in the middle of a clock. |
| A running hash for each clock, in the maps | It changes every map, checkpoint and snapshot, and earlier releases would drop it. It finds a difference, but not where it begins. |
| Writing again whenever the peer cannot show its writes, and this process never handed them out | Tried. Within 300 random fleets it copied writes in an honest one that had clones of running disks. |
| Writing again without asking, once anybody has been revoked | That was the first mend. A fleet has revocations for ever, and it could not outlast a restart. |

## What no rule can tell

A train is in a tunnel, saves the write *w*, and crashes. Its disk is then *I*. Later it starts on *I* and links. Two things may have happened in between:

1. It had started, uploaded *w* and perhaps more, and was rolled back to *I*. Somebody deleted those records, and the depot reclaimed the tombstones. If a link was up at the crash, a lost acknowledgement does as well as the rollback.
2. It stayed off. A thief's snapshot gave the depot the same ticks, with no records.

The train's disk is the same in both. So are the depot's maps and records, its log has none of those ticks, and in both any certificate may have been revoked.
Nor does it help to know how the depot came by its map. In the first run that may have been a whole snapshot from a train that had been at another depot, which is just what the thief sends.
In the first run, writing *w* again undoes a delete. In the second, not writing it loses a saved write. So every rule is wrong in one of them, and only writes that their writers sign could tell them apart.

The first run takes at least one `--reclaim-after`, so the age of *w* seems to tell them apart. But that period is each depot's own, and may be seconds, and wall clocks may be wrong by any amount. A rule that went by age [was tried, and undid deletes](bugs/S1-forged-snapshot-erases-unsent-writes.md).
The rule above errs so:

- It *loses* writes that a forged snapshot claims, if the writer crashed while any link was up, or had already handed them to a neighbour or a dying link. So it does if it has started since on a disk that may be old, or if damage to its log took that write or a later one. And so it does if it links before anybody is revoked, and has crashed or made more writes than were claimed.
- It *loses* writes of a reverted machine that made more of them before it linked than it lost, if that was longer ago than `--reclaim-after`, or its depot is of an older release.
- It *brings back* replaced values, on an image that was taken while it was cut off with unsent writes, and is rolled back across a revocation and by more than `--reclaim-after`.

Two peers that have each acknowledged a different write under one tag, on two sides of a partition, are never compared with each other. The honest writes are saved only as above: the writer must have been out of touch, the claim must pass its last tick, and it must not restart
between hearing of the revocation and of the claim. It also fetches the forged writes, if the peer that first shows it the claim, or any depot that it links with before it restarts, has them in its log. Otherwise those stay on their own side, and only [the scrub](../docs/protocol.md#comparing-records) finds that they differ.
