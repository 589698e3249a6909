# N3. `accept-loss` copies writes that a train holds, and deleted records come back

Status: partly mended

Scripts: none. `MistakenLossTest.andThoughThatTrainWasRetired` is expected to fail.

Regression scripts: `accept-loss-on-a-restored-depot-brings-deleted-records-back`

## How it showed

A model testing d8a37b6d found it by following the runbook. A depot was restored from a backup while its fellow was away, and the operator ran `accept-loss`. Five records that a train had deleted came back everywhere, and five replaced values returned as conflicts.

## Cause

The train had every write, but could give the older ones only as a snapshot, which a depot refuses while another depot is out of reach. The newer ones came as parcels and were parked behind that gap. `ParcelRescue` took the gap for a loss, and copied the parked writes to new tags. The train's deletes named the originals.

The same code had two more faults, because it judged whole blocks. A write whose own clock had no hole was copied if another clock in its block had one, as the trace of seed 730000000414 shows. And without `--force`, a parcel that mixed writers was discarded after only the replica's own writes had been copied, which lost the others.

## Mend

`LastFetch` holds the command back until the log has all that the linked peers had announced, and lets a depot take a train's snapshot for that. A peer whose link drops meanwhile is still waited for, until it is retired. `--force` covers only the writes that were parked when it was given.

Reachability is now judged for each clock, and a mixed parcel is split. Another writer's stranded part stays parked.

A holder may also be away, or two parted depots may each copy a write. The reissuer therefore keeps the records of its copies, and `TwinRemovals` carries a delete or a replacement from one tag of a write to its others. Removing a copy merely because its original is back was rejected: a rolled-back disk, or a second reissuer, would take that for a client's delete and remove the original too.

**The first fix caused a new bug.** After a long fetch, the rescue also freed parcels that had arrived meanwhile, and seed 1400000254 showed one without its cause. Other writers' later parcels are now left alone (`ReissuedOnceTest.anotherWritersParcelThatArrives…`).

**The first fix also left a way back.** A repeated command forgot a peer whose link had dropped, and the command's own "not finished" invites a repeat. A model found that by reading, and `MistakenLossTest.repeatingTheCommand…` showed seven needless writes. The repeat now waits for that peer too.

## Test

`MistakenLossTest`, `ReissuedOnceTest.aWriteKeepsItsTag…` and `reissuingOwnWritesKeeps…` each failed before the fix. The finder's script passes, also with `--one-disk`.

## Cost

The command can take as long as a snapshot does. A train that lists depots takes no neighbour's snapshot, so beside a neighbour that is far ahead it waits for a depot.

A replica that has reissued writes reads up to 1,000 of their records every five seconds from then on.

## What is left

The command now [hears from every possible holder](../hearing-every-holder.md) first. So the rest needs a holder that was retired and returns, or that no reachable member has recorded. Then a deleted value shows again until the reissuer has both tags and its removal has spread. It stays if the reissuer has lost its outbox by then. A `latest` value also stays if a `keep` delete of its twin has been reclaimed. Closing these needs merge rules that know a copy's origin. `MistakenLossTest.andThoughThatTrainWasRetired` shows the case of the lost outbox, and is expected to fail.

## Attempt to refute

Another model [reviewed the argument](../checks/refutations.md#n3) that the rest cannot be prevented. It found a design that is still to be tried.

A smaller design has not been built either. Every depot could take on the reissuer's debt, since the marks of a run say whose copies it holds. But only a depot that still has the copies in its log can learn their records. And each depot would then read those records every five seconds for good, and be `restoring` whenever an original returned.
