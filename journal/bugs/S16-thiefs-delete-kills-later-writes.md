# S16. A thief's delete does away with an honest writer's later writes

Status: partly mended

Scripts: `thiefs-delete-reaches-into-a-tunnel`

## How it showed

A stolen train deleted two records, and said that this replaced an honest train's clock up to tick 2^43. It was revoked. Every put of that train's to those records then got 200, even with `wait_for=peer`, and 404 on every replica, until it restarted.

## Cause

A tombstone removes a clock's values up to a tick, and nothing asked whether that tick had been used.

## Mend

Such a write cannot be refused: earlier releases pass it on, in blocks and in snapshots, and the honest copies of disputed writes also name tags that their receiver lacks.
So the store watches how far the tombstones that it is given reach into its writer's clock (`TombstoneWatch`), before it shows them. If one reaches the next tick, the writer takes another clock, which the thief cannot know. It needs no revocation.

**What is left.** A write that is made *before* its replica has the delete, as in a tunnel, is still removed by it. That gives a thief nothing more: a `latest` delete with a late stamp hides the same writes by the merge rules, and cannot be told from an honest one with a wrong clock.

## Test

`ForgeryTest.aDeleteThatNamesUnusedTicksKillsNoLaterWrite` fails with the watch switched off. `LiveValueCacheTest` has the same by snapshot. The attacker's script passes.

## Attack

The script passes since the mend. Writes that a train saves in a tunnel before it has the forged delete were only read, and are still lost, even if they come after the revocation.

## Cost

One comparison for each tombstone that comes from a peer. Replicas of earlier releases keep the bug for their own writes.
