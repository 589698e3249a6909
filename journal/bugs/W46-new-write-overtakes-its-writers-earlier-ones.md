# W46. After damage, a new write overtakes its writer's intact earlier ones

Status: mended

Found by: the tester of the core.

Scripts: none

## How it showed

In a tunnel a train logged a defect. Its MANIFEST then went bad, and it logged a work order for that defect. Its depot had the work order at once, and said `current` and 404 for the defect until the train had taken a whole snapshot: a minute at 0.5 Mbit/s. Nothing was lost.

## Cause

Writes in a log that was set aside are taken back only once the replica holds all that came before them, which after a lost store is a snapshot. New writes must be saved meanwhile, under a clock that can descend only from what is held. So they look like those of a new disk, and are sent at once.

## Mend

The peer nearly always holds what those writes followed. So it is sent them *first*, straight from `salvage/`, and gets its verdict on the new log only once it has logged them (`SalvageSender`, and [the protocol](../protocol-in-detail.md#writes-that-were-set-aside)).
The rule for gaps is the one for taking writes back, held against the peer's map. The peer takes the sender to hold none of them.

Afterwards all is as if they had been sent just before the damage, and the acknowledgement lost, which was handled already. They come back with the snapshot, are checked against the store, and only then leave `salvage/`.
The one difference is the old `memo`, which may say that they never left the disk. After a revocation, [that would pass for a forgery](../disputed-tags.md), and one that had been deleted and reclaimed meanwhile would be written again.
So before each message goes, every set-aside log notes its writes in a file `sent`, which is added to that account. As with an undamaged log, a claim that goes beyond them is still taken for [a forgery](S1-forged-snapshot-erases-unsent-writes.md), and a peer that already has tags which never left is sent nothing.
Nothing is sent from a log that has been printed, since its writes may have been imported ([W33](W33-imported-salvage-is-applied-a-second-time.md)).

### What was tried before

**Sending nothing while intact writes wait in `salvage/`.** That was built, in `Outbound`, and run with real processes. It was not kept:

- The train's map still named the new write, so its depot was `catching-up` for all 50 s of the snapshot, where it had been `current`. With 25 GB that is hours, for every client of that depot.
- For that long the new write had its only copy on a disk that had just failed, and `wait_for=peer` could not succeed.
- The order was still not right by construction. The new write lies before the old ones in the new log, and a stream follows the log. They arrived together only because they fitted one message.

## Test

`SendingFromSalvageTest`, in the simulator. All but two of its cases fail without the mend, and the other two hold what must not change. `oneThatIsDeletedAndReclaimed…` also fails if the old account is still believed.
The script that showed the bug, `new-write-overtakes-its-writers-earlier-ones`, passes. So did 600 fresh random fleets, but for one with no damage, which fails alike without the mend.

## Attack

A tester found three faults in the first form, in which `sent` was an empty file that made the whole account void, and only in the log that had sent. The first two were **new losses**, to a thief that was revoked in time:

- 200 writes, of which some had gone into a link that ended before the depot had logged any.
- Writes that were made after the damage, and never sent, if the train then restarted. The new log's account was dropped with the old.
- With two set-aside logs, the other took the depot for a holder of forgeries, and sent nothing.

The file now names the writes, in each log. `DisputedTagsTest.evenThoseThatMayHaveBeenSentFromSalvage` and `SendingFromSalvageTest.orItsLogHadBeenSetAsideOnceBefore` hold that, and the tester's two scripts pass in all their modes.

Against the first form, these held: a store that was lost twice in a tunnel, 1 MB over a link of 0.5 Mbit/s with stays of 3 s, and 21 random rounds of damage, cuts and kills, of which only four were seen to use the new stream.
Another tester found that a restoring replica did not wait for an upload from `salvage/`. That was mended with W22, and rechecked. The author ran the present form of `sent` through 120 simulated fleets of lost stores and power cuts.

A third tester attacked that form, and found the two faults that are [left open](#two-faults-whose-mends-lost-writes). These held, once each:

- An honest delete and replacement, reclaiming and a revocation. They followed a partial send (142 of 200 and a kill, or 35 of 200 with the store damaged three times), a whole send with the store damaged four times, and going back to 1422fa5b.
- After a partial send of 300: 5 forged writes, 400 with three damages, 5 after one more damage, and a forged snapshot that claimed a tick between the last sent and the last written.

Repeated damage never left more than one `sent`, so three set-aside logs at once are untested. So are a bad block at the peer while segments give way, refused sectors, and an import meanwhile.

## Cost

Two messages in version 6 of the links, and the file `sent`, which is synced for each message. New writes wait for the earlier ones, as they would with no damage, and for one more request on each link.
A forged snapshot can erase writes that went into a dying link, if it claims no more than those. That is so of any train (S1), and this one used to meet that risk only after its refill.
If the disk has no room for `sent`, an empty file stands for all the log's writes after a restart.
A record that the earlier writes made, and a new plain write deleted, is now shown by peers until the refill ends, as the others in [W34](W34-delete-during-a-store-refill-is-undone.md) are.

## What is left

New writes still go first where the earlier ones cannot go at all:

- **The peer lacks something that they followed,** and the set-aside log no longer has it. The script shows that, with two depots that are parted. Sending the earlier writes would show them without what their author had read.
  So the only other way is to hold the new ones back, which is the attempt above. Here it would last until a third replica comes back, and nothing says that one ever will. All that time they would have their only copy on a disk that has just failed.
- The peer is of an earlier release, the log has been printed, or the peer holds forged tags of them.
- The sender is a depot, and the peer a train that lacks over 100,000 writes of that log. This stream is not scheduled and cannot be compacted, so it would keep trains from sound depots for as long as their backlogs take. So it is beyond 32 peers at once, since each takes a segment of memory.

### Two faults whose mends lost writes

The third tester found both. A mend of each was built, and run once with real processes beside the code without it. Each made its script pass, and each lost writes that are kept today, so neither was kept.

**A restart keeps the set-aside log in a snapshot's way** (`restart-after-sending-keeps-salvage-in-the-way`). On a full disk, a segment of unsent writes gives way once a peer has acknowledged them, under [L32](L32-store-is-deleted-on-a-damaged-peers-word.md)'s rule. That acknowledgement is only in memory, and after a restart the peer lacks nothing, so it never comes again.
The train stays `restoring` until an operator makes room. Nothing is lost, and 1422fa5b, which sent nothing from `salvage/`, was stuck too.

The attempt saved the acknowledged writes in a file beside `sent`. The train was then `current` in about 10 s. But the script was run again with a forged snapshot that claimed the train's clock after the acknowledgement, a revocation, and more room 50 s after the link came back.
The depot's map still covered the writes and its store read well, so the log gave way, and **the 2,000 records of its oldest segments were lost**. Without the attempt the log stayed, and both replicas ended with all 2,000.
A narrower rule could doubt a peer once somebody has been revoked, or if its map goes beyond `sent`. That was not built: the forgery can as well come between the deleting and the refill. A wait that an operator can end is the lesser fault.

That trial also showed that **a train which is not restarted loses those records today** (`sent-salvage-gives-way-to-a-forged-snapshot`). A peer had them, and a forged snapshot can erase whatever the fleet had ([S1](S1-forged-snapshot-erases-unsent-writes.md)). But before this mend they would still have been unsent, and by reading the log would have kept them.
Never giving way on an acknowledgement would keep them, as the restart does, and would leave every such train waiting for an operator, with no thief about. That change was not built: this was found minutes before the last changes could land.

**Acknowledged writes come back after a forged snapshot** (`acked-salvage-comes-back-after-a-forged-snapshot`). This is new with the mend. A train sends five writes from `salvage/`, and is cut off before its refill. One is deleted and one replaced, and the tombstones are reclaimed.
A thief's snapshot then claims the train's clock, and the thief is revoked. A claim beyond `sent` voids all of `sent`, so all five are written again: the deleted record is back, and the replaced value is a conflict.

The attempt, run together with the first, still counted the acknowledged writes as having left. The deleted record stayed deleted, but **the three that nobody had touched were lost**, since the forgery had erased them at the depot. Without the attempt they are kept.
No rule at the train can do both. The deleted record and the erased ones look alike: acknowledged, absent, and under tags that the depot calls reclaimed. The forgery has overwritten the only map that could have differed, and the tombstone is gone.

## Since the outbox

Nothing is sent from `salvage/` any more. Unsent writes leave as parcels, and a new write is [blind](../refill.md#blind-writes), so it cannot overtake them. Two scripts passed, a third could no longer get its new write shown first, and all three were deleted.

The fourth missed its case for a while. Its 140 MB took 34 s as parcels, and it allowed 22 s. Its fleet also reached feature level 1, which takes no forged snapshot. It now stays at level 0, waits up to 180 s for the upload, and has a larger store, so that the refill outlasts the upload.
It shows that **the loss remains below feature level 1**: neither replica kept any of the first 2,000 records. No further mend was built. The depot had those writes, and at that level a forged snapshot can erase whatever a depot has ([S1](S1-forged-snapshot-erases-unsent-writes.md)).

Its old control, which restarted the train after the revocation, loses them too. That became the mode `restart`, and the control leaves out the forgery instead.
**That loss was no regression since d8a37b6d.** A model ran `restart` once each on d8a37b6d, dee485f8 and 13a74e00, and each time both replicas ended with none of the 2,000 records.
**It was a regression since release 0.3.0.** The same script passed once on 2329f324, and failed once on 7becd0a9. So the old control was right, and `restart` still makes its demand.
By reading, release 0.3.0 kept a restarted train's set-aside log, and disputed a claim beyond its saved account of what it had handed out. b8bd4ccd and 5b9be567 removed that code, and `ForgedClaims`, which took its place, knew only the clocks of the present run. The commits were not bisected.

## Clocks that a clean stop has closed

A restarted writer could not tell a forged claim from its own rollback. But no image of a stopped replica lacks any tick of the clocks that it has used. So below feature level 1 a clean stop now notes the last tick of each clock in the outbox's root (`ClosedClocks`). A claim beyond such a tick counts as forged, once somebody has been revoked since that run began. Backups do not have the root, and neither does an image of a running replica have such a note of its clock, so those copy nothing.

A sound replica then reissues that clock's writes before it installs the snapshot, as it does for the present run. A damaged replica must be refilled first. It then counts the claim as proof of a fork, and reissues the writes in its outbox that were unconfirmed at the damage. It keeps those parcels meanwhile, even on a full disk.

**Test.** Both cases of `StolenKeyTest.soDoesAWriteOfARunThatEndedInACleanStop` fail without the fix. The script's modes `restart` and `thief` each passed in one run.

**Cost.** The root has one more value, of at most 64 clocks. As in [S1](S1-forged-snapshot-erases-unsent-writes.md#confirmed-writes-below-feature-level-1), a copy can undo an honest delete that the forgery has hidden. A damaged replica holds all its copies in memory at once, and on a full disk it refuses writes until they fit.

**What is left.** The writes of a run that ended in a crash are still lost, which the mode `crash` shows. That disk is the same as an image of a running replica, so [no rule can tell](../disputed-tags.md#what-no-rule-can-tell) the forgery from a rollback. By reading, release 0.3.0 kept those writes if the crash came in a tunnel, and in return brought deleted records back after a rollback across a revocation. That rule was not restored, because its fault needs no thief.
By reading, the fix also leaves out the clocks of blind writes and of copies, the runs of earlier builds, and any earlier clock that the forgery claims only up to its real end.

## Since 0.5.0

What was left needed a fleet below feature level 1, and [this release always demands signatures](../older-builds.md). The script needed a depot that takes a forged snapshot, and was removed. `StolenKeyTest.evenSuchADepotTakesNoSnapshotThatClaimsUnusedTicks` holds the refusal.
