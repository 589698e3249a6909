# N821. A cancelled increment looks like a fork

Status: mended

Found by: the simulator, in `--counters --seed 964824514839` on 42294490. No release had the bug.

## How it showed

A train's disk is copied while it has unsent updates, and the copy delivers them. Somebody deletes the record, and the updates leave the depot's log. When the original returns, an element that it had added to a set comes back.

## Cause

The original has never sent those ticks, so it takes them for a fork unless the depot can show that it had them. Since [W70](W70-forked-counter-has-no-exact-sum.md), a record cannot show that for an increment that no longer stands, because the other set's total might have replaced it. The original then copied the write, with its element.

## Fix

A reset repeats in its mark the last total that it had seen of each clock. With [digests in the probe](N820-probe-takes-two-writes-of-a-fork-for-one.md), an equal mark proves that the depot had that very write, and so all the earlier ones. `ForkedCountersTest.anUpdateThatACopyOfItsDiskHasDeliveredStaysDeleted` has the case.
