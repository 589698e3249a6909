# S16. A thief's delete does away with an honest writer's later writes

Status: partly mended

Scripts: `thiefs-delete-reaches-into-a-tunnel`, `thief-voids-a-tablets-later-edits`

Found by: a helper who attacked the mend of S1.

## How it showed

A stolen train deleted two records, and said that this replaced an honest train's clock up to tick 2^43. It was revoked. Every put of that train's to those records then got 200, even with `wait_for=peer`, and 404 on every replica, until it restarted.

## Cause

A tombstone removes a clock's values up to a tick, and nothing asked whether that tick had been used.

## Mend

Such a write cannot be refused: earlier releases pass it on, in blocks and in snapshots, and the honest copies of disputed writes also name tags that their receiver lacks.
So the store watches how far the tombstones that it is given reach into its writer's clock (`TombstoneWatch`), before it shows them. If one reaches the next tick, the writer takes another clock, which the thief cannot know. It needs no revocation.

**What is left.** A write that is made *before* its replica has the delete, as in a tunnel, is still removed by it. No fix can keep a thief from that. Take two runs:

1. An honest train, whose wall clock is a minute fast, deletes a record with `merge=latest`, and is then scrapped and revoked. Within that minute a train in a tunnel saves that record.
2. A thief sends the very same delete, and is revoked at the same moment.

Every other replica gets the same bytes at the same times in both. In the first, the merge rules say that the delete wins, since its stamp is higher, and a revocation takes back nothing. So it wins in the second too (`thiefs-delete-reaches-into-a-tunnel --latest`).
A thief only has to choose the lead, and any bound on that would refuse honest writes. Nor may the outcome depend on who is revoked, since replicas hear of that at different times, and drop a value for good once it has lost.

The form that names unused ticks could be stopped by itself, if a train wrote all its unsent writes again whenever it heard of a revocation. That was the first mend of [S1](S1-forged-snapshot-erases-unsent-writes.md), and was given up.
It changes the tags of every tunnel's writes in an honest fleet, and would save no write from a thief, who has the other form for the same records.

## Test

`ForgeryTest.aDeleteThatNamesUnusedTicksKillsNoLaterWrite` fails with the watch switched off. `LiveValueCacheTest` has the same by snapshot. The attacker's script passes.

## Attack

The script passes since the mend. Writes that a train saves in a tunnel before it has the forged delete are still lost, even if they come after the revocation. Both forms were run on real processes.

## Cost

One comparison for each tombstone that comes from a peer. Replicas of earlier releases keep the bug for their own writes.

## The delete of unused ticks is mended

Under TLS and from feature level 1, [such a write waits](../seals.md#deletes-of-unused-ticks) for the values that it names, and stays parked if its key is revoked first. `StolenKeyTest.aDeleteOfUnusedTicks…` sends it by stream, by parcel, with the ticks among its needs, and blind.

It still takes effect if the key is valid when the victim's writes arrive. An honest past leaves the same evidence: a neighbour that saw those writes, deleted them, and lost its copies to damage. The thief could in any case delete them openly at that moment.

It also used to take effect if an operator ran `accept-loss` where it was parked, before the revocation. We had argued that this looked like the same neighbour with the victim destroyed. [That was wrong](../checks/proofs.md#the-default-must-change): the victim is still a member, and the operator may have meant only to end a roll call.
Such a parcel now stays parked until `accept-loss --trust` names its writer, which `StolenKeyTest` holds.

## The `latest` delete: the proof

The thief forges nothing here. It sets the train's clock forward, and sends an ordinary request. In both of these pasts, a delete stamped 10:01:00 reaches the depot at 10:00:00, and its train is revoked at 10:00:10.
Train T, which restarts in its tunnel before and after the write, later brings a value stamped 10:00:30.

1. The deleter is a thief. T's clock is right, and T wrote at 10:00:30, after the delete.
2. The deleter is honest, and its clock is a minute fast. So was T's, between its two restarts. T wrote at 09:59:30, before the delete.

Every disk and every message is the same in both. In the second the delete is the newer write, by its stamp and in fact, so `latest` demands that it wins. So it wins in the first. The same pair exists for any lead.
A depot cannot hold a write back until its stamp's time has come, because an honest train's clock may be ahead by more than the fourth promise's minute.

**Where the proof stops.** If T never restarted, and compared clocks with the depot before and after, the true order could be worked out. The documented rule is that the higher stamp wins, so using that order would be another merge rule, which release 0.3.0 and stored data do not have.
Writing T's value again above the delete was considered and not built: a copy outlives a concurrent delete of its original, which would bring records back in honest fleets. That is a reason, and not a proof.

**The default.** The delete wins, and a replica that receives a stamp over a minute ahead logs the peer that brought it. The runbook has the operator review the stolen train's writes.

## A tablet's later edits

**This loses writes, and can be prevented.** A tablet keeps one id for good, and any record that it has edited shows that id to a thief. Depots check neither receipts nor tombstones for [origins](../twins.md). So a thief can void all of that tablet's future edits of any record, and a revocation undoes nothing.

- After a tombstone for the tablet's unused numbers, an edit gets 200 and is never shown. An unaltered train makes one by writing with a high `receipt`, and deleting the record.
- After a receipt with a high number, the tablet takes its edit for delivered, and never sends it.
- By reading, a total with a high `$seq` does the same to its increments.

The script shows the first two, and that a new id ends both. These cures were judged by reading, and none was built.

| cure | what goes wrong |
|---|---|
| Save an edit without its origin if the record has a tombstone for it, but no receipt. | The thief writes both. And a train in a tunnel has seen neither. |
| The tablet takes a new id if a receipt is above its highest number, or is for an edit that it never sent. | A database that was restored from a backup sees the same, and would add its increments twice. Numbers are times, so the thief can also choose one that the tablet will have passed. |
| A new random id whenever a record's queue is empty. | Each such edit leaves a receipt and a tombstone for ever. |
| A new random id for each record's queue after each revocation, once none of its edits is in doubt. | This should work, and is what a writer does with its clock. It changes the API, the tablet's database, and how it keeps totals. |
