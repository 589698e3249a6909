# N5. A passing read error drops idempotency keys

Status: mended

Scripts: none

## How it showed

A model testing d8a37b6d found it. One sector of `log/receipts` gave EIO during a start. After the error had passed, a retry was saved again, and replaced a later value.

## Cause

`ReceiptFile.renew` took unreadable for missing, and rewrote the file without that sector. The copy that a damaged log left to its successor had the same mistake. And the keys were read only once, at the start.

## Mend

A file that cannot be wholly read is renamed, and is read with the others until a full file of later receipts exists. A damaged log's receipts are moved, and no longer copied.
While any sector is unread, each keyed request tries it again first. For the first five seconds of a run, the request waits for it.

The replica also asks its peers for their copies (N6).

We first left it there, and argued that a sector which stays bad forces a choice between repeating a retry and refusing every keyed write. Another model [refuted that](../checks/refutations.md#n5): a receipt can be stored twice. We had also missed that a flipped bit cost its receipts silently, and made nobody ask a peer.

So each frame is now added to `receipts-mirror` once its writes are logged. Such a frame is never taken back, so the mirror needs no tail files and no fsync of its own. Each run's first keyed commit rewrites both files from what either has. A second `ReceiptFile` would have been less code, but would have doubled a keyed commit's fsyncs.

A model that read this mend found that a frame which only the mirror had was put last. A writer sends its keeper only the receipts after the keeper's last, so it could skip newer ones, and it could take them for delivered. Such a frame now takes its place beside its neighbours in the mirror (`ReceiptFrames.fillFrom`). That was shown in unit tests, and not on real processes.

A tester then found on real processes that a `receipts-older` from an earlier build never got a mirror, so one bad sector there still cost keys. A start now makes any mirror that is missing.

A key is gone only if both of its copies are, as after a power cut that is followed by a bad sector among the last half minute's receipts. That is N6's case of a replica without its keys.

## Test

`IdempotencyRecordFileTest.aReadErrorThatPassesCostsNoReceipt`, `norDoesOneBesideAFailedWrite…`, `aSectorThatStaysBad…`, `norDoesAFlippedBit`, `norDoesDamageToTheFilesOfABuild…`, `aReceiptThatOnlyTheMirrorHas…` and `KeptIdempotencyRecordsTest`. The finder's script passes.

## Cost

New files, `log/receipts-aside-*` and `log/receipts-mirror*`, of which the mirrors take up to 1.5 MB. Each keyed commit makes one more unsynced write. While a sector is bad, keyed writes pay for one failed read each.
