# S1. A forged empty snapshot erases every record in the fleet

Status: partly mended

Scripts: none
Regression scripts: `thief-alters-signed-writes-at-a-cut-off-depot`, `forged-tags-meet-confirmed-writes depot-writes-short`

Found by: the owner's list of bugs, and then the helpers who attacked its mends.

## How it showed

A forged empty snapshot erases every record in the fleet, and writes that are saved after the revocation. `forged-snapshot-erases-unsent-writes`
`ChunkStager.beginJoin` and `SnapshotInstallation` believe any map. Refuse a snapshot or confirmation that claims more of the running clock than it wrote, and a train's reclaimed map beyond any depot's.
Traps: older clocks rightly come back ahead after a restore, and in L17 the running one does. The thief can call itself a depot.

## Cause

A map is believed, whoever sends it. Once a replica holds a tag it never takes a write with that tag, and a whole snapshot removes the values whose tags its reclaimed map covers.

## Mend

Nothing is refused, since a reverted machine ([L17](L17-reverted-machine-reuses-tags.md)) and a restored disk hear the same claims from honest peers, and a thief can call itself a depot. The writer defends itself instead, as [the journal](../disputed-tags.md) tells.
It compares the writes under any tags that a peer holds and has not acknowledged, and writes them again if they differ. That works alike after a restart, and for a claim that stops short.
A forged snapshot has no writes to compare, so there the writer goes by what it had handed out when it was cut off, which it saves, and by whether anybody has been revoked since.
It leaves its clock when it hears of a revocation, which also ends a forged tombstone that names ticks to come (`thiefs-delete-kills-later-writes`).

Until the copies are made no confirmation counts, so the originals stay in the log, and `wait_for=peer` waits until a peer has the copies. On a full disk the confirmations of what has been copied do count, and the log makes room as it goes.

**With a disk fault in the same tunnel.** Writes in `salvage/` counted as held once their tags came back, and the folder was deleted (`store-given-up-during-a-dispute table`, by the helper who attacked this mend with damaged disks).
Each unconfirmed write there is now held against the store, once that has its tag. If applying it would change its record, the store never had it, and it is written again (`SalvagedOwnWrites`). That needs nothing of the peer.
The replica stays `restoring` meanwhile.
A new log was at first also given the account of what never left the disk, to defend the writes that it takes back against a forged snapshot. That attempt failed, and was undone: the new log may have only the writes before a bad sector, so honest peers seem to hold ticks that never left it,
and 20 to 159 of 200 deleted records came back with no thief (`bad-sector-brings-back-deleted-records`, by the tester who attacked this mend). A second restart could do the same before that attempt, so no account was then believed that was saved while restoring, or beside a set-aside log.
What had gone wrong was that the account was cut down to the new log. One that was saved with no link up says exactly what left the disk, whatever the new log has. So that one is now inherited, whole, and is believed until a peer shows the disk to be old (`HandedOutWrites.beforeDamage`).
What it says of where clocks ended is dropped, so it takes a revocation to dispute anything.

**With a record of over 512 KB,** a peer could not tell whether it had had a write, and a copy had all of its original. A rollback across a revocation then brought back a removed field, with no thief (`large-record-gets-back-a-removed-field`, by the same tester).
Such a record is now read without its values (`RecordOutlines`). If even that is over 2 MB, or the record is damaged, a write is copied whole only where a comparison has shown that the writes differ, and otherwise not at all.
That had a cost, which the next tester found: a forged snapshot erased a tunnel's patch to a record of 75,000 fields, though not of 20,000, even if the thief was revoked in time (`forged-snapshot-erases-writes-to-a-wide-record`).
Of such a record, only the fields that the writes name are now read, with a cell for each clock that stands in for the rest, since a copy also depends on whether anything else is left (`FieldOutline`). By reading, one write that itself names tens of thousands of fields can still be too much.

**This mend had a wrong answer of its own,** with no thief, at a depot of an older release, which cannot compare. A train that was rolled back across a revocation copied its old writes before its snapshot had shown them deleted,
if it was stopped or crashed during that snapshot (`rolled-back-train-brings-back-a-deleted-record older-restart`, by the same helper), or lost its link for 30 s. No such copy is now made while the replica knows of a backlog that it lacks, which outlives a link and a restart.
Disputing there only before a whole snapshot would have mended that too, but would lose the writes whose tags a forged delta has taken.

**So it had on a coach,** a train that lists no depot (`rolled-back-coach-brings-back-what-it-had-long-delivered`, by the tester of the core promises). It never hears a depot, so every revocation there had ever been counted as new, and no depot confirms its writes, so a dispute took in its whole log.
A rollback then brought back an order that had been delivered and deleted long before. It also opened that dispute again before each try at its snapshot, a thousand times in a minute, and never caught up.
A coach now counts as in contact while it keeps up with a train that is `current`. Where nothing proves a difference, it copies none of the writes that its neighbours have said for half a minute that a depot holds (`DeliveredWrites`). And no replica disputes the same ticks twice in one run.
At first it kept that only in memory, and after a restart took all that it had handed out to have arrived. A tester showed that a forged snapshot then erased what its engine had yet to deliver (`restarted-coach-loses-writes-to-a-forged-snapshot`), so it is now saved.
**That mend has a price.** A coach that crashes while in contact now leaves no account, like any other train, so a forged snapshot erases what its engine had yet to deliver (`crashed-coach-loses-writes-to-a-forged-snapshot`). Before, it kept those.
Having it save its account even in contact was tried. An honest coach that was rolled back across a revocation then wrote its last writes again, and `RolledBackCoachTest.norDoesOneSinceTheImage` failed on every seed. The mend is kept, since the old bug needed no thief.

**A patch that only removes fields** claims that its record exists. A copy cannot remove that claim without the earlier values of its clock, so it stayed on the writer alone, which showed `{}` for good once the record was deleted (`disputed-patch-outlives-a-delete-on-its-writer`, by the same tester, also after a revert with no thief).
**A mend was undone.** It had such a train replace its store. A tester's engine was then refilled by its coach, which had the originals, disputed them again, and gave up eight stores in 75 s, with 503s each time. That was worse than the bug.
So the claim stays on a train, and on a depot that is the writer (`disputed-patch-outlives-a-delete-on-its-depot`), and by reading on a neighbour that had the original, and on the peers if the patch was among *their* writes. Deleting the record there ends it. No other mend was tried: it takes a tombstone for a claim alone, which earlier releases cannot read.

**Three more mends were built, landed and undone** (3b8bc933 to 71a6543a), since they brought deleted records back with no thief.

| attempt | what it mended | why it was undone |
|---|---|---|
| A depot disbelieves its reclaimed map for a write that is younger than half of `--reclaim-after`, unless it has reclaimed that write itself. The writer asks even about writes that it may have sent. | `forged-snapshot-erases-unsent-writes --early`, and a crash with a link up | A depot does not know under which period others have reclaimed. After the period was raised, a train that had only lost an acknowledgement undid a delete (`lost-acknowledgement-and-a-longer-period-undo-a-delete`). Believing the map that a depot is refilled with passed that script, but leaves the same for a depot that was rolled back or long away, or a wrong wall clock. |
| A train whose store is lost asks its depot about the writes in `salvage/`. | `forged-snapshot-erases-writes-of-a-lost-store` | The depot can answer only by that rule. |
| Writes that damage has taken from the log are rebuilt from the store, asked about and copied. | `forged-snapshot-erases-writes-after-log-damage` | A write that had left only a tombstone was taken for a forgery, and a delete was undone (`rebuilt-write-passes-for-a-forgery`). Asking only about values passed that script. But against a forged reclaimed map no answer can be had without the first rule, and copying without one undoes deletes on a disk that was rolled back across a revocation, where today the damage prevents that. |

A tester found both scripts within minutes of the landing. A narrower version, with the two changes that the table names, passed five of that tester's six scripts, and was not landed. Two of its own tests failed, both after a restart of the depot, for a cause that was not found.
By reading, it still undoes a delete with no thief in two cases:

1. *By age.* A depot takes a whole snapshot while it counts as sound, as after a rollback of its image or a very long absence, or it loses `log/reclaim`. That map was reclaimed under a period of less than half its own, or a wall clock is wrong by half a period. And a train then brings a write that was delivered, never acknowledged, and deleted.
2. *By rebuilding.* A train is rolled back across a revocation, by more than `--reclaim-after` or at a depot of an older release, and its log is damaged too. Without the damage it does so already.

A snapshot could say under which period it was reclaimed, but a thief's would name a short one. So nothing is left to try by age.

**Five more attempts** were each built, and run on real processes. The test for keeping one was that it changes no answer in a fleet with no thief. Two were kept.

| case | attempt | outcome |
|---|---|---|
| Forged *writes*, and a bad sector among the unsent ones. The depot got 7 of 20. | The writes before the damage are compared from the set-aside log (`StrandedWrites`). Only if their hashes differ are they copied, rebuilt from the store (`StoredOriginals`). No rebuilt write is ever compared, which was the earlier mend's fault. | **Kept.** It does nothing if the very first unsent write is destroyed, or the forged ones have left the depot's log. |
| Forged tags, a lost store and an unreadable `memo`. All were lost. | The newest 200,000 own writes in `salvage/` are checked against the new store, as the unconfirmed ones are when there is a `memo`. | **Kept.** Against a forged snapshot it does nothing, since only the `memo` says what never left the disk. |
| A forged *snapshot*, and a bad sector among the unsent writes | Rebuilding alone, on the terms on which the log's writes are copied | **Failed.** `forged-snapshot-erases-writes-after-log-damage` passed. But with no thief, a damaged disk that was rolled back across a revocation brought back five of five deleted records, which stay deleted without it. Those are the two runs of [the proof](../disputed-tags.md#what-no-rule-can-tell), so no rule passes both. |
| Writes that only the set-aside store has (`forged-tags-meet-a-destroyed-log-and-store`, 18 of 20) | They were rebuilt from its tables, and checked like those in the set-aside log. | **Failed.** Its mode `writes` passed. But where a destroyed put had replaced an earlier unsent one, the record ended with a field that the put had removed. The earlier write had been copied already, and the later one's copy names only the original. Its mode `snapshot` is the case of the proof again. |
| A forgery across a partition that stops short (`forged-tags-meet-confirmed-writes depot-writes-short`, 10 of 20 on one side) | After a revocation, the writer compared all that it had written out of touch with each depot that it met. | **Failed.** With a depot as the writer all 20 came through, but one that lay beyond the forgery was copied from both sides, and stayed in conflict with itself. With a train as the writer nothing changed, since it never meets that side. And every honest revocation would have had returning trains compare their whole uploads. |

**Not tried:** having depots pass a train's question on to each other, or compare its writes among themselves. The first needs the train to know when a partition has healed. In the second nobody but the writer can make the copies.

**What is left** mostly cannot be told from an honest fleet: [the journal](../disputed-tags.md#what-no-rule-can-tell) has the proof. A forged snapshot still erases the writes of a train that crashed while any link was up, or that had handed them to a neighbour or a dying link, if its claim stops short. Depots of an older release never give a train the forged writes, so it differs from them in those records.
So it does if the train links before anybody is revoked, and has crashed or made more writes than were claimed, which the script shows.
Writes that a peer confirmed across a partition from the forgery are [saved in most cases](../disputed-tags.md), and the writer now also asks the peer that shows it the forgery for the forged writes.
So both sides end up alike if the writer itself links with a replica that holds those: a depot whose fellow was misled (`forged-tags-meet-confirmed-writes depot-writes`, which now passes), or a train that crosses the partition.
At first the comparison was made only once, so a reset of that link ended it (`forged-tags-are-not-fetched-after-a-reset-in-the-comparison`, by the last tester).
The writer now keeps the span in mind. Once its own copies are made it asks that peer again on each link, from where it had got to, and asks every other depot that it links with, once (`SoughtForgeries`). A restart ends that.
That was also the attempt on the last case, and it mends only half of it. A train that hears of the forgery through its own depot is shown its own writes there. It now fetches the forged ones if it later links with a depot on their side.
If it never does, they stay on that side (`train-writes`). The honest writes are everywhere, unless the forgery stopped short of them or the thief was revoked only after the partition had healed. Then each side keeps its own, and the runbook says how to find and mend them.
Writing again without a revocation was tried too, and copied writes in honest random fleets.
No replica but the writer can mend that: only it knows that nobody has deleted its writes meanwhile, and 60 depots would each make a copy.
Writes in `salvage/` are still lost under forged tags if only the set-aside store has them, and by reading under a forged snapshot if the set-aside `memo` is unreadable. A forged snapshot erases those of a train that restarts while it is restoring for any reason but damage.
If damage takes one of the unsent writes themselves, the new log starts after it, and against a forged snapshot only the later ones are copied: 7 of 20 in `forged-snapshot-erases-writes-after-log-damage unsent`. The rest are only in the store, and copying them from there is the third attempt above.
A train that loses its store, and links before anybody is revoked, loses them all.
After damage to both the log and the store, a copy is made before the writes beyond a gap are back, so it can outlive a removal among those.
A thief can also erase records that the fleet already had, even at some replicas and not at others, hide a tunnel's writes in the records that it names, as a wrong wall clock can, and give two depots different writes under one tag.
No mend of those was tried. Until it is revoked a thief may delete any record openly, and only writes that their writers sign would show the rest to be forged.

By reading too, a train that is rolled back across a revocation, at a depot of an older release, can still undo a delete that has yet to reach that depot. So it can if its disk is full, since the copies then cannot wait.
Not disputing at such a depot would mend that, and lose the writes whose tags a forged delta has taken. Neither that nor anything else was tried.

## Test

`DisputedTagsTest` has forged deltas and snapshots, short and long, with and without a restart, and a disk that was rolled back. `ForgeryTest` has the first case, and `WriteRemainsTest` holds copies against the merge rules.
`ForgedConfirmationTest` and two cases of `DisputedTagsTest` cover the cut of the log, a clean stop and `wait_for=peer`. The nine cases of forgery failed at 85565ec. Those four failed with their guards taken out.
So did `aDisputeIsSavedWhileItWaits`, `aDisputeThatACrashCutShort…`, `afterACleanStopAClaim…`, and `copiesAreRefused…`, which has a case for each of the two bounds on a peer's copies.
`RollbackAcrossARevocationTest` (a crash, a stop and a tunnel) and the three cases of `DisputedTagsTest.writesInALogThatWasSetAside…` and `andAForgedSnapshot…` failed before their mends, and those two scripts pass since. So did `aWriterThatCrossesThePartition…`, the two cases with a large record, and `HandedOutWritesTest.norDoesAGapInItsLog`. `evenIfItRestartsOnceMore…` failed on one seed of its three.
`aPatchToARecordOfVeryManyFields…`, both cases of `writesThatANewLogHasTakenBack…` and `andSoDoesOneThatReachesThatSideOnlyOnALaterLink` failed before their mends, and the three scripts passed after. `WriteRemainsTest` holds a copy from a few fields against one from the whole record.
`writesOutliveABadSectorAmongThem…` and `evenIfItsMemoIsLostToo` failed before their mends, and each has an honest twin in which nothing may be copied. `WriteRemainsTest` holds rebuilt writes against the merge rules.
The first two cases of `RolledBackCoachTest` failed on every seed before, as did `whatACoachHasHanded…`, and their two scripts pass. A forged snapshot still erases none of 20 writes that a coach makes in a tunnel, coupled or alone.
`HandedOutWritesTest.norAGapThatComesOnceItsLastLinkHasEnded` has the honest case of an inherited account. The earlier testers' scripts of deleted records that came back were run again after these three mends, and none brought anything back.
`forged-snapshot-erases-unsent-writes` passes, also with `--restart`. So do `no-room-for-the-copies`, also with no room at all, `claim-stops-short-of-the-last-tick` and `thiefs-delete-kills-later-writes`.

## Attack

A hand-made stolen train forged deltas under an honest train's clock. A claim that stopped short of the train's last tick lost 5 of 20 saved writes, the copy of a patch that sets nothing left two replicas different, and a later version that put off the copies lost all 20 to a cut of the log or a clean stop; all three were mended and rechecked (the first only in a fleet that has revoked somebody, the second only where no sent value of that clock stands). An honest fleet with a revocation, neighbours, cuts, wipes and snapshots took 116,000 writes with no clock given up wrongly.
Against the comparison, a second attacker brought back a deleted record with no thief, by a rollback across a revocation at a depot of 85565ec; lost 20 of 20 writes that a peer had confirmed across a partition from the forgery; and held up a depot for 42 s with copies that unpack to 30 MB. The first and last were mended, and the second no longer loses writes.
A kill during a dispute lost the writes that were yet to be copied, so disputes are now saved. A snapshot that named only a made-up successor of the clock hid its claim until the upload had begun, which was mended too.
A later clock that a neighbour had delivered hid a forgery of the one before (`later-clock-hides-a-dispute`). The oldest unconfirmed clock is now the one that is compared, and `DisputedTagsTest.aLaterClockDoesNotHide…` fails if it is the newest.

A later attack: With the comparison, a rolled-back train at a depot of 85565ec brought a deleted record back after a routine revocation; writes that a peer had confirmed across a partition from the forgery were lost; a made-up successor hid a claim; and copies that unpack to 30 MB held up a depot for 42 s. All were mended and rechecked, but forged writes across a partition still leave the replicas different, and the rollback still brought the record back if the train was restarted during its snapshot, which has since been mended. Forged deltas and snapshots, long and short, with crashes, a cut log and a kill during 6,000 copies, lost nothing, except that a short forged snapshot lost 10 of 20 writes that a neighbour had. Five honest runs with cuts, kills, rolled-back images, restored folders and routine revocations (some with neighbours or an older depot) opened no dispute, and brought nothing back.

A later attack: Tried against kills, neighbours and damaged disks, with real processes. Two ways to lose writes were mended and rechecked: a kill while a dispute waited or copied had the forged tags confirmed (the depot kept 5,364 of 60,000 records), and a later clock that a neighbour had relayed hid the forged one from the comparison. A store that was given up in mid-dispute lost nothing. If the train's log was set aside in the tunnel, its unsent writes under forged tags counted as held, and salvage was deleted. That has since been mended.

Against the mends for salvage and for a rollback at an older depot: their scripts passed, and six honest runs with a lost store and a revocation opened no dispute. The tester found the two wrong answers that are told above, of which the one with a bad sector was new. Both were mended, and its scripts then passed for the author. A full disk while a dispute waits was not tried.

Against the fetching of forged writes: 20 and 3,000 writes with deletes and overwrites, and a thin link that was cut, lost nothing and brought nothing back. If a train had first carried 5,000 honest writes of that span across, the comparison stopped at those, and the depots stayed different (`forged-tags-behind-carried-writes-are-not-fetched`).
It now goes through the whole span. The second case of `aWriterThatCrossesThePartition…` failed before that, and the script passes.

Against the mend for wide records: 200 patches to two of them by turns had each copy read its record again, so other writes waited for over a minute (`copies-for-two-wide-records-stop-all-writes`). They had before that mend too.
A batch is now gone through a record at a time. `DisputedWritesTest` failed before that, and the script passes. The check of writes in `salvage/` still reads in the log's order, on a lane that holds up no client.

A tester found that a delete of a `latest` value passed for held, in a peer's records and in the check of `salvage/`, since it leaves the value's tag and name. So it was lost under a forged tag. Values are now counted too.
Both cases of `aDeleteOfALatestValueDoesNotPassForHeld` failed before that. The tester's script, `delete-of-a-latest-value-passes-for-held`, has a forged snapshot and no revocation, and so belongs to what is left.

Against that mend, under forged writes that the depot's log no longer had, deletes of `latest` values and removals of fields all arrived, also out of `salvage/`, and two honest runs brought nothing back.
But where a neighbour had taken the train's writes, both trains lacked the 11 forged records and all said `current`, in three runs of three. A neighbour is partition enough for what is left above. No honest write was lost.

Against the comparison from a set-aside log, the author ran the two scripts that undid the earlier mends, and a damaged disk that was rolled back across a revocation, with and without reclaiming. Nothing came back.
Against the check without a `memo`, 75 random honest fleets lost stores while every `memo` was ignored. In 5,800 rounds of checking no write seemed to be lacking.

A tester found that a copied delete never arrived if the copies went by snapshot, as they do after a bad sector (`copied-delete-is-trimmed-from-a-snapshot`). Of two equal tombstones the store kept that of the lower clock, which is the original's, and the snapshot left it out as held.
It now keeps that of the higher. Either removes the same values, so earlier releases still agree on every record, though a snapshot from one of them can have the old fault. `DisputedTagsTest.soDoesADeleteOfARecordThatHadBeenSent` failed before that, and the script passes.

A tester then made about 700 random writes of every kind in each run, and compared values and conflicts on three replicas. Forged writes with a bad sector held, also with a short claim, two clocks, a crash or a bad `memo`, and so did a lost store and `memo`, with and without a thief.
A bad `memo` can reopen a dispute that was settled, as it could before, but nothing came back in four runs. A rollback across a revocation brought back the same 12 records as before these mends.
The patch that only removes fields, the copied delete that a snapshot trimmed and the restarted coach were that tester's finds. Their mends came last, and two more testers attacked them. The first was undone, and the last has a price, both as told above. `log/delivered` held on a full disk and under six kinds of damage.
The new order of tombstones matched an exact model in 38 rounds of concurrent deletes and patches, in fleets mixed with 0b2edc2 or 0.1.0. Disputed tags in such fleets were not tried.

## Cost

After a link that ended with writes unacknowledged, confirmations wait for one more round trip, and the depot decodes a block of its log. Three messages in version 5, and more fields at the end of `memo`, which is saved once more when a replica is cut off, when it links, and at a clean stop.
Each revocation adds a clock to the lineage for each writer. Clients wait while copies are written. A copy has a new tag, and appears in the change feed.
An image that is rolled back across a revocation, and by more than `--reclaim-after`, can bring back values that were replaced meanwhile.
While a dispute waits for a backlog, none of that replica's writes counts as confirmed, and a clean stop leaves the copies for the next start. A set-aside log has one more file, `checked`, and restoring ends up to a second later, or after one read for each unsent write there.
A writer whose tags were forged across a partition compares that span once with each depot that it meets. A dispute reads a record of very many fields twice.
A coach has one more file, `log/delivered`. If that is missing, as after an upgrade or damage to the log, it does not defend the writes that it had handed out before.
If writes before a bad sector prove to differ, clients wait for one pass over the store, and a train then replaces its store to get the forged ones. After the loss of both store and `memo`, restoring waits for up to 200,000 reads.

## With roles and signatures

At feature level 1 [a train must prove](../signatures.md) every write but its own. On real processes, each script that forged a tag or a snapshot then ended with "the forged writes were refused" or "the depot took no forged snapshot".
`StolenTrainTest`, `StolenKeyTest` and the simulator's random thief take their place. Two cases stay open: a fleet below that level, and other contents under a tag that a depot has signed for.

[Forks](../forks.md) then replaced the disputes that "Mend" describes, so below level 1 a writer no longer defends itself against a forged snapshot.
The script of a rollback across a revocation passed, and so did that of a patch that stays as `{}` after a revert. Both were removed.

## Confirmed writes below feature level 1

A writer compares only the writes that no peer has confirmed. So if one depot confirmed them and then took a forged snapshot from another, the writer installed that snapshot too, and every copy was gone. The modes `depot-snapshot` and `tunnel-snapshot-told` of `forged-tags-meet-confirmed-writes` lost all 20 records on all three replicas.

A running writer knows where each of its clocks ended. If a whole snapshot claims more, the writer now reissues what its log and outbox have of that clock before it installs the snapshot (`ForgedClaims`). It does so only under TLS, below level 1, and after a revocation since its start. Both modes pass on real processes, and `StolenKeyTest.belowLevel1AConfirmedWriteOutlivesASnapshotThatClaimsUnusedTicks` fails without the fix.

**Cost.** By reading, a machine that is reverted with its memory and its time, by more than `--reclaim-after`, hears the same claim. Under those three conditions its copies could bring deleted records back. A copy can also undo an honest delete that the forgery has hidden.

**What is left.**

- A writer that has crashed looks to itself like a disk that was rolled back, and a claim that stops at a used tick looks like an honest delete that was reclaimed. [No rule can tell those apart](../disputed-tags.md#what-no-rule-can-tell). A writer that stopped cleanly [is now defended](W46-new-write-overtakes-its-writers-earlier-ones.md#clocks-that-a-clean-stop-has-closed).
- Forged writes, as opposed to a snapshot, erase nothing, but the depot that took them never takes the real ones. `depot-writes` still fails. That needs depots to compare contents, as does `thief-alters-signed-writes-at-a-cut-off-depot`, and was not attempted here.

## Since parted depots compare their writes

`forged-tags-meet-confirmed-writes train-writes` is fixed, and does not miss its case. It failed on dee485f8, where the misled depot had none of the 20 records. On 7becd0a9 that depot still took the forged writes, and all three replicas ended alike, with all 20. Each build was run once. By reading, the cause is the comparison that 9fdf3145 added.

## Since 0.5.0

[This release always demands signatures](../older-builds.md), so the cases below feature level 1 are gone, and `ForgedClaims` and `ClosedClocks` with them.

[A depot now believes a train only about itself](../believing-trains.md), so `thief-alters-signed-writes-at-a-cut-off-depot` passes. What is left needs a neighbour, or a fleet in which no depot has the writes.
