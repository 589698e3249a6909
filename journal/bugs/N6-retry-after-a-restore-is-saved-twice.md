# N6. A retry after a restore is saved twice

Status: partly mended

Scripts: `retry-after-a-restore-is-saved-twice --empty --early`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

Idempotency keys are neither backed up nor replicated. A retry at a replica that has been restored or given a new disk is saved again, and can bring a deleted record back.

What it takes: a restore or a new disk.

## Cause

Receipts are neither backed up nor replicated.

## Mend

A backup carries the receipts of the writes that it holds. A replica also gives each new receipt to one linked peer, which is a depot if any is linked. A replica that is restoring, or that cannot read its own receipts (N5), asks its peers for them. A depot asks its linked depots on a train's behalf.

Putting the receipt into the write itself was proposed. It would not survive a snapshot, which is how an empty disk is usually filled.

The first draft made each keyed write wait for up to 5 s whenever a question was open. A depot in its first run would then have held up its clients for every new train on a bad link. The wait now happens once in a run.

The mend caused one bug. A retry got 500 if its write had come back as a parcel whose clock was not yet known. It now gets the usual 503 (`KeyedRetriesTest.aRetryWaitsWhile…`). The tester's script was lost before it could be run again.

## What is left

A retry is still saved again if the keys have not come back. That is so before the replica has linked, if their keeper is out of reach or runs an earlier build, or if the disk was lost after the write had left and before its receipt had. Before it links, a replica cannot tell a retry from a new request, and promise 5 forbids refusing both. The other cases could be narrowed by a second keeper.

A depot passes a train's question on to depots that link later only while that train's link lasts.

## Later gaps

Two testers found five more gaps, which are mended. The wait ended while a slow answer was still coming. A depot asked only the depots that it was linked with at that instant. And a key was never sent, or never sent again, if it was made before the upgrade, if its keeper's disk was replaced, or if its writer restarted between a write's confirmation and its receipt's.

The last three had one cause: the writer guessed what its keeper had. It now asks on each link for the keeper's last receipt, and sends those after it. Sending all keys to each new run of a keeper was rejected, because a depot's restart would draw up to 0.7 MB from each train just as they all return. A restoring replica does not offer its delivered receipts, since those of an old backup would push newer copies out. Our first draft asked for the state before it had been decided, and so never offered any.

## Test

`KeyedRetriesTest.afterARestoreWithNoPeerInReach` and `onAnEmptyDisk`, and `SharedReceiptsTest`. The finder's script passes, and its `--early` shows what is left.

## Cost

A new family of messages, which is sent only to peers that offer to take it. About 70 bytes cross a link for each keyed request, and again for each other depot that becomes its keeper. A keeper reads its file of copies once for each link. A depot keeps up to 1.5 MB on disk for each member that has given it keys. On a new or restored disk, keyed writes wait for up to 2 s after the start for a link, and then for the answer until it pauses for 3 s.

## Attempt to refute

Another model [reviewed the argument](../checks/refutations.md#n6) that the rest cannot be prevented. It found a design that is still to be tried.
