# N221. A cut-off depot calls the writes in a train's snapshot settled

Status: mended

Found by: a model that read the fixes of N3 and N11 together.

## How it showed

A restored depot was cut off from its fellow, and `accept-loss` made it take the snapshot of a train that had lost its outbox. It then told another train that three writes were settled, and that train let their parcels go, although only one depot had them.

## Cause

`Inbound` did not let a depot inherit the doubt of [N11](N11-lost-outbox-passes-for-settlement.md), on the ground that a depot takes a train's snapshot only with all other depots in reach. The fix of N3 had made that untrue.

## Mend

Every receiver of a marked snapshot inherits the doubt. On a depot it ends when another depot's map covers those writes.

## Test

`LostOutboxTest.aCutOffDepotThatTookSuchATrainsSnapshotCallsNothingInItSettled` failed before the fix.

## Cost

None beyond that of N11.
