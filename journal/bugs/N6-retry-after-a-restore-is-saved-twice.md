# N6. A retry after a restore is saved twice

Status: mended

Regression scripts: `retry-after-a-restore-is-saved-twice --empty --early`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

Idempotency keys are neither backed up nor replicated. A retry at a replica that has been restored or given a new disk is saved again, and can bring a deleted record back.

What it takes: a restore or a new disk.

## Cause

Receipts are neither backed up nor replicated.

## Mend

A backup carries the receipts of the writes that it holds. A replica also gives each new receipt to two linked depots, or to the only one, or else to one train. A replica that is restoring, or that cannot read its own receipts (N5), asks its peers for them. Depots pass the question on (N612).

Putting the receipt into the write itself was proposed. It would not survive a snapshot, which is how an empty disk is usually filled.

The first draft made each keyed write wait for up to 5 s whenever a question was open. A depot in its first run would then have held up its clients for every new train on a bad link. The wait now happens once in a run.

The mend caused one bug. A retry got 500 if its write had come back as a parcel whose clock was not yet known. It now gets the usual 503 (`KeyedRetriesTest.aRetryWaitsWhile…`). The tester's script was lost before it could be run again.

## The last mend

A disk that may lack keys now refuses an unknown one, unless the client can show that the key is younger than the disk. [The decision](../retry-window.md) has the options and what remains. `ReceiptWait` is gone, and `EarlyRetryTest` passes. The sections below describe the state before that.

## What was left

A retry is still saved again if the keys have not come back. That is so before the replica has linked, if their keepers are out of reach or run an earlier build, or if the disk was lost after the write had left and before its receipt had. A train links with one depot at a time, so it usually has one keeper, although its writes settle on two depots. A keeper that is a train is asked only when it links with the writer. A depot passes a train's question on to depots that link later only while that train's link lasts.

The second save can bring a deleted record back, and it can erase a later value for good. `audit/strict-history/run --faults plain disks` fails on it.

The second *tag* cannot be prevented. A new disk that is cut off receives the same bytes for a retry and for a new request, and promise 5 makes it save the new request. The damage could be prevented, as the last section says.

## Later gaps

Two testers found five more gaps, which are mended. The wait ended while a slow answer was still coming. A depot asked only the depots that it was linked with at that instant. And a key was never sent, or never sent again, if it was made before the upgrade, if its keeper's disk was replaced, or if its writer restarted between a write's confirmation and its receipt's.

The last three had one cause: the writer guessed what its keeper had. It now asks on each link for the keeper's last receipt, and sends those after it. Sending all keys to each new run of a keeper was rejected, because a depot's restart would draw up to 0.7 MB from each train just as they all return. A restoring replica does not offer its delivered receipts, since those of an old backup would push newer copies out. Our first draft asked for the state before it had been decided, and so never offered any.

Two runs of `strict-history` with new disks, made after the mend of N612, each saved retries twice on a restoring depot. In most cases its one keeper was paused or cut off, so a depot now has two keepers if it can. In one case the keeper linked a second after the depot's start, and the retry seems not to have waited. Reading showed two causes for that. The two seconds for links were counted from the opening of the folder, and not from the moment at which peers could link. And the first peer's answer ended the wait, even if that peer kept nothing. Both are mended, in `ReceiptWait`.

## Test

`KeyedRetriesTest.afterARestoreWithNoPeerInReach` and `onAnEmptyDisk`, and `SharedIdempotencyRecordsTest`. The finder's script passes, and its `--early` shows what is left. So do the four cases of `EarlyRetryTest`, which are expected to fail. `SharedIdempotencyRecordsTest.aDepotGetsThemBackWhile…` and `keyedWritesWaitForAKeeper…` failed without the last mends. `ReceiptWaitTest` covers the slow start, which was not reproduced on real processes.

## Cost

A new family of messages, which is sent only to peers that offer to take it. About 70 bytes cross a link for each keyed request, and again for each other depot that becomes its keeper. A keeper reads its file of copies once for each link. A depot keeps up to 1.5 MB on disk for each member that has given it keys. A depot sends its own receipts twice. While a new or restored disk is restoring, keyed writes wait for up to 2 s after the start for links, and then for the answer until it pauses for 3 s.

## The attempt to undo the second save

Another model [reviewed the argument](../checks/refutations.md#n6) that the rest cannot be prevented, and proposed to save such a write provisionally. We built the half of that which needs no new format. When a returned receipt has the key of one of this disk's own, and its writes are held, the replica removes the values of the second save. [The patch](../attempts/N6-undo-the-second-save.patch) was run against `EarlyRetryTest`, in the simulator only.

| the second save | with the patch |
|---|---|
| brings a deleted record back | The record goes again once the key is back, and shows until then. |
| is a `latest` write, and hides a later reading | The reading stays lost. |
| replaces a later write that was made on the new disk | That write stays lost. |
| replaces a later write that came back before the key | That write stays lost. |

The patch cannot help in the last three, because a replaced value is dropped as soon as a replica merges the write. By reading, it also adds two ways to lose a write. A stolen neighbour that kept a receipt can return it with another tag, and so have the writer remove its own confirmed value. And a key that is used again after it has given way, which the API treats as a new request, is taken for a retry if a keeper still has it. So the patch was not merged.

The other half is what a fix needs. The write must stay out of every store until the keys are back, as a blind parcel does, and must then be able to become an empty tick on every replica that carries it. That takes a new form of parcel and a feature level. It would also hide the writes of a train that is simply new until that train has linked, and needs a rule for a keeper that never returns. It has not been built.
