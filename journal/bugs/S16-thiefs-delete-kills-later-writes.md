# S16. A thief's delete does away with an honest writer's later writes

Status: partly mended

Scripts: `thiefs-delete-reaches-into-a-tunnel --latest`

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

Signatures alone stopped neither form, because the delete is the thief's own write.

The unreleased work of f4bca686 stopped the form that names unused ticks. It parked such a write until the values arrived, noted its writer's certificate in the parcel, and kept it parked after a revocation until an operator ran `accept-loss --trust`. That was read and not taken. It needs a new parcel format and a new option, and it strands an honest train's parked writes if that train is revoked. It also saves no write, because the `latest` form removes the same ones.

## Proving what a write removes

The form that names unused ticks is now held back where it enters the fleet (`RemovalCheck`). Each tag of another writer's that a train's own write replaces must be logged or parked at the receiver, or be covered by a signed map or a signed parcel. Otherwise the write counts as unsigned, so it is neither logged nor parked, and nothing of it outlasts the thief's link. No format changes.

The same mistake was in two more places. A blind parcel removes whatever its needs stand for, and stayed parked until those ticks arrived. A snapshot of a train's own writes could hold any tombstone (`Confinement`). Both are checked now.

`StolenKeyTest.aDeleteOfTicksThatHaveYetToBeUsedIsNotLogged` and the two tests after it fail without the checks. The script's first mode passes, now that it no longer demands that the depot take the delete.

**A stricter first version failed.** It checked at every replica. An honest train that had lost its signed maps could then not even park its own writes at a depot that was cut off, and `SignedRelayTest.writesThatNobodySignsForWaitForAnOperatorWhileTheTrainsOwnAreKept` failed. Signed maps also leave out old clocks, so by reading an empty depot would have waited for parcels that it refused. So the check is skipped if a depot's signed map shows that the receiver is behind, and for a parcel that a depot only parks while it is not `current`.

**What is left.** The `latest` form remains, by the proof above, so a thief who knows of it can still remove the same writes. The other form remains at a replica that is behind or runs an earlier build, and for a thief with two keys, since a carried write is not checked again. Checking it would let one forged write hold up an honest carrier for good.

**Cost.** Each block that is decoded or encoded notes the highest tick that it replaces of each clock. That was not measured. If an honest write replaces a neighbour's value that no depot has, and the train has lost that value or its signature, the write now stays on the train until the neighbour delivers or an operator runs `accept-loss --trust`. Before, it was parked or logged.

## Attempt to refute

Another model [refuted the argument](../checks/refutations.md) for `latest`. A depot could hold back a write that is stamped in the future. That was not built. An honest train with a fast clock would have to take back writes that it and its neighbours have already applied, or else miss promise 4.

## A failed attempt: saving the hidden values again

In [this patch](../attempts/S16-future-stamps.patch), a replica that hears of a revocation reads the records of its unsettled writes. A `latest` write counts as a thief's if its writer is newly revoked, has no new key, and stamped it later than the revocation. The values that would stand without it are saved again, just above its stamp. The patch's test of a thief passes, and so does its test of a train with a new key.

**It undoes honest deletes.** A list of revocations takes time to reach the fleet, and a train that is to be scrapped can go on working meanwhile. In the patch's third test such a train deletes a record, and a depot confirms that. A train in a tunnel had saved the record earlier. When that train returned, the deleted record came back, with no thief and no wrong clock. The same test passes without the patch. Each was run once, on real servers in one process.

Both deletes are stamped after the revocation, so the victim cannot tell them apart. A margin would only move the limit, since a list can take any time to arrive. The patch also saves nothing that was settled before its writer heard of the revocation. So it was not merged.
