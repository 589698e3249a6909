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

The replica also asks its peers for their copies (N6). If none has answered, a retry that comes while the sector is still unreadable after that is taken for a new request. The replica cannot tell the two apart, and refusing both would refuse every keyed write for as long as a sector is bad.

## Test

`ReceiptFileTest.aReadErrorThatPassesCostsNoReceipt`, `norDoesOneBesideAFailedWrite…` and `KeptReceiptsTest`. The finder's script passes.

## Cost

A new kind of file, `log/receipts-aside-*`. While a sector is bad, keyed writes pay for one failed read each.

## Attempt to refute

Another model [reviewed the argument](../checks/refutations.md#n5) that the rest cannot be prevented. It found a design that is still to be tried.
