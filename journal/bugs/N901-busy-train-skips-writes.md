# N901. A busy train skips some of its writes, and new disks then stay restoring

Status: mended

Found by: a model tester, on real processes of df9984c0.

## How it showed

A train that wrote 100 records a second reached only its neighbour. Nobody showed any more of its writes, and up to 2,550 were parked after 15 s. When its disk was then lost, the skipped writes were gone. Every later new disk in the fleet stayed `restoring`, whoever it belonged to, until an operator ran `accept-loss --force`.

## Cause

The skip is [N852](N852-parcels-overtake-earlier-writes.md).

The second half is in the roll call. An answer counted only once the caller could read all that the member held, parked parcels included. A parcel behind a lost write is never readable, and every depot kept such parcels.

## Mend

N852's mend ends the skip, and the tester's scripts pass with it alone.

A member whose parcels have been parked for 10 s now sends a second answer without the blocked ones, under a `Proviso`. That names a write which each of them needs and the member lacks. Whoever can read any of those writes ignores the answer, and the member answers again once it has the write. So a call ends only when every parcel that was left out needs a write which no member that was asked has logged or can admit. The proviso also names the callers that wrote such parcels. They still wait, because only their status tells an operator that confirmed writes are hidden.

The second answer uses new fields, which 0.5.0 skips. It costs one map on each link that carries answers, at most every 10 s, and only while a call is open and the blocking writes have changed.

- Leaving other writers' parcels out of every answer is simpler, and wrong. One member may have a write parked whose cause only another has, and the caller would deny it between the second's answer and the first's admitting it.
- We first took a parcel's writer from the lineage. That does not know a clock whose first write is parked, so the writer's own new disk became `current`. The writer now comes from the parcel too, and no proviso is given while one is unknown.
- Our first mend left a hole, which a model tester found. A parcel that had just come was not yet known to be blocked, so the second answer waited for it, and was not sent again. That answer now leaves out what came after the first, and goes again when a parcel that it named proves blocked. `evenIfMoreKeepComing` covers that.
- Waiting offers from one peer were merged on the belief that a later map covers an earlier one. An answer that the peer only passes on names no parcels, so it could free the peer's own answer too soon. The kinds now wait apart.

`BlockedParcelsTest` fails without the mend in both cases of another writer, and holds the writer's own disk to its wait. `RollCallsTest` covers a void proviso and the merging.

## What is left

A caller whose old disk had shown such a write, together with its cause that is now lost everywhere, answers without it. So does every other replica, until `accept-loss` frees it. A call still waits if a member of 0.5.0 holds the parcels or must pass the answer on, if the lost writes include the first of their clock, or if a member's parcels wait on over 256 clocks.
