# W11. In a browser, `update()` is applied twice

Status: mended

Found by: the search for bugs at the start of the round. The lost receipts by attackers of its mends, and by the tester who records histories.

Scripts: `browser-saves-an-update-twice`, `torn-receipt-lets-a-write-be-saved-twice`

## How it showed

In a browser, `update()` is applied twice, and a saved write is reported as refused. `browser-saves-an-update-twice`
Chromium resends a POST after a reset, unseen, and the copy gets 412. It needs a key by which the replica knows a repeat. Trap: equal values do not show whose write it was.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`client-js` sends an `Idempotency-Key`. `RepeatedWrites` gives a request with the same key and the same edits the first one's tags, and makes it wait if the first is still under way.
Each key's tags are synced to a `ReceiptFile` just before its writes are logged, and count if the replica holds them. A crash ends the clock, and a commit that finds the disk full has its receipts cut off before its ticks are used again, so that test is exact.
Only the last 10,000 keys or so are kept, so every refusal of a request with a key says how far back they surely reach, or 0 if that key has been seen. That includes a 401, 403 or 408, which come before the edits are known.
If the client first sent its request before then, it throws `NoAnswer` in place of `Refused`, and `update` stops.
The two pages use no key: their writes are conditional, and they no longer say "not saved" of a 412.

Three disk faults still lost receipts, and a copy was then saved again.

- Receipts are appended, so a power cut that destroys the sector being written took earlier ones with it. An attacker found that by reading. The frames that reach into the last sector now also go to one of two tail files, which commits take in turns, as [the log's do](L4-destroyed-log-end-gives-false-404.md).
- A failed write or fsync was answered by deleting the file, with all its receipts. The tester who records histories found that with real processes. The receipts are now copied to a new file instead.
- One sector that the disk refused to read counted as the loss of the whole file. The attacker of those two mends found that. Such a file is now read sector by sector (`IdempotencyRecordFileTest.aSectorThatIsRefused…` failed without).

## Test

`ConditionalWritesTest.aRequestThatComesAgainWithItsKey…`, and "a request that is resent unseen" in `client-js`, which also restarts the replica between the two copies. `browser-saves-an-update-twice` passes.
`ConditionalWritesTest.aKeyOutlivesARestart` and `aCopyThatIsRefused…` fail at 85565ec. `IdempotencyRecordsTest` cuts the power at every disk operation of such a write, also of a drafted one, and fills the disk between the receipt and the log.
It fails if a receipt is not written, not synced, or not cut off, or if reading stops at a damaged one. `RecoveryFromDamageTest.aKeyOutlivesTheLog…` and `ConditionalWritesTest.aKeyOutlivesManyFullBatches` fail with their mends taken out.
`IdempotencyRecordFileTest` runs 200 histories of power cuts that destroy sectors, kills, failed fsyncs and full disks. That case and `aWriteThatFailsCostsNoEarlierReceipt` failed before the first two of those mends. `torn-receipt-lets-a-write-be-saved-twice` now passes, and so does the tester's script for the failed fsync.

## Attack

Sixteen copies at once of one conditional write got one tag, the same key with other edits made a new write, and after keys had given way the refusal said so. No browser was used. That a copy was saved again across a restart, or was reported as refused after a 401, has been mended since.
Then 24 rounds of kills, full disks and failed writes, with 4,939 resent keys, were exact. A copy was still saved after a log was set aside, after damage to an earlier receipt, and after 45 full batches. All three are mended.

A later attack: The latest keys were still known after each kill, clean stop, and spell under 85565ec or 0b2edc2, in five runs. By reading, a power cut that destroys the sector which a receipt is going into takes the receipts before it too; that has been mended since.

A later attack: Through 24 kills, stops and disk errors, each of 4,939 writes that were resent with their keys was saved once, and a copy's `wait_for=peer` was right. But a copy was saved again if the log had been set aside, an earlier receipt was damaged, or 45 full batches had come between. All three were mended and rechecked. No browser was used, but for the script's `control`, which passes.

An attack on the tail files: 17,500 resends through 50 rounds of kills, destroyed sectors, failed writes and full disks were each saved once. One refused sector cost the whole file, which was mended and rechecked: it now costs the 67 or so keys in it.

## Cost

Up to 4 MB of heap and 1.5 MB of disk, in four new files that earlier releases ignore. A commit in which some request has a key first syncs two of them, at the same time, and every write of `client-js` has a key.
The first such commit after a start copies `receipts`, which takes up to 768 KB of free room and six more fsyncs.
A copy is a new write if 10,000 other keys came between the two, or its own receipt was damaged where it lay, or the disk was lost.
