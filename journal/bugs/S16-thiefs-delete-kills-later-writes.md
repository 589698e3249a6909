# S16. A thief's delete does away with an honest writer's later writes

Status: partly mended

Scripts: `thiefs-delete-reaches-into-a-tunnel`, `thiefs-delete-reaches-into-a-tunnel --latest`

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

## With roles and signatures

Both scripts still fail, because the delete is the thief's own write. [The journal](../signatures.md#not-done) says why it is not refused.

The unreleased work of f4bca686 stopped the form that names unused ticks. It parked such a write until the values arrived, noted its writer's certificate in the parcel, and kept it parked after a revocation until an operator ran `accept-loss --trust`. That was read and not taken. It needs a new parcel format and a new option, and it strands an honest train's parked writes if that train is revoked. It also saves no write, because the `latest` form removes the same ones.
