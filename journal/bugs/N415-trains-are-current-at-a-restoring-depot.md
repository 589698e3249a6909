# N415. Trains say `current` at a depot whose roll call is open

Status: mended

Found by: a model that tested bdba4b5a, on real processes.

## How it showed

An only depot was wiped, and an absent train had the only copy of one of its confirmed writes. The depot said `restoring`, but its trains said `current` and 404 for that write.

## Cause

It was a decision of [the roster](../roster.md): a roll call holds up only the caller's own reads, and its trains take its word once it is level with its linked peers.

## Fix

A train is `catching-up` for as long as its depot says `restoring`, whatever the reason. It still gets and delivers writes there, and it moves to another depot that it lists if that one is `current` and needs no snapshot.
The depot also tells its trains a lag that names no write. That is the one signal which the trains of 0.3.0 and of d8a37b6d obey too.

Other depots stay `current`, as do their trains. No depot has announced those writes to them, so the writes are like any others that only a train holds.

A first attempt was set aside because two cases of `RollCallTest` failed with it. Both demanded the bug, and [have been changed](../changed-tests/since-7becd0a9-roll-calls.md).

## Test

`RollCallTest.aTrainIsNotCurrentWhileItsDepotsRollCallIsOpen` and the two cases after it failed without the fix. The simulator's audit no longer excuses a train whose depot is restoring only for its roll call.
The script that showed the bug passed with the fix, and was removed. So did a variant with a train of 0.3.0, and one with a train of d8a37b6d.

## Cost

One train that is switched off keeps a replaced depot's other trains from `current`, unless they can move. They still answer reads, but `wait_for=current` times out and their scrub rests. Retiring the absent train, or `accept-loss` on the depot, ends that.
Trains of earlier builds do not move, and a train of 0.3.0 on an empty disk stays `restoring` at such a depot, as it did at a restoring depot of its own release.
