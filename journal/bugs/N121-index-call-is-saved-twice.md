# N121. A repeated index call is saved twice

Status: mended

## How it showed

A model examining the clients found it. A Java program repeated a keyed `putIndex` after an admin had dropped the index, and the index came back.

## Cause

Neither client sent an idempotency key with index calls. The crews' page sent none with any write, so a browser's unseen resend was a new write.

## Mend

Java sends the view's key. TypeScript sends index calls through the same `sendOnce` as other writes. The page sends a random key with each write.

## Test

`TidelineTest.anIndexIsDefinedAndDroppedUnderTheViewsKey`, and the tests of a resent index call and of the page's keys in `errors.test.ts`.

## Cost

None.
