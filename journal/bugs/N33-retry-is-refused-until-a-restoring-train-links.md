# N33. A keyed retry is refused until a restoring train links

Status: mended

Scripts: none

## How it showed

A model testing d8a37b6d found it. A train on a new disk was killed in a tunnel, between a receipt and its write. The retry got 503 for as long as the train was restoring.

## Cause

A restoring replica doubted every receipt whose writes it lacked, since a peer might bring them back. That is impossible for a receipt that was made beside this very log: no peer gets a write before it is logged or parked.

## Mend

A start drops the last frame of receipts if its writes are neither logged nor parked, unless the outbox has lost something. The receipts of a damaged log or a copied folder are set aside first, so they stay in doubt.

## Test

`KeyedRetriesTest.aRestoringTrainSaves…`, and `butNotOnACopy…` for the doubt that must stay. The finder's script passes.

## Cost

None.
