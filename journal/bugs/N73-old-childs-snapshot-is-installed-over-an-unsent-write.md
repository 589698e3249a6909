# N73. An old child's snapshot is installed over an unsent write

Status: mended

Scripts: none

## How it showed

A model that reviewed the changed tests found it. In a mixed fleet, a train installs the snapshot of a neighbour of link version 6 while it has an unsent write. A forged snapshot could erase that write.

## Cause

Below feature level 1, the install does not wait for the train's own writes to reach a depot. See S1.

## Mend

A train that lists a depot installs a snapshot to which another train has added only once a depot has every write of its own that the snapshot's map claims. Release 0.3.0 had a similar wait. A thief that is revoked while the train is in a tunnel therefore erases none of them, because the train learns of the revocation from that depot and [discards the snapshot](N71-revoked-trains-half-snapshot-stays-staged.md).

The first idea was to reuse `Confirmations.isSafe`. That believes any neighbour that says what the depots hold, and a thief could say so. A depot's own confirmation alone would not do either, because a train that follows a neighbour may never get one. So a neighbour's word counts only if its certificate had no part in the snapshot (`RelayedConfirmation`).

Below feature level 1, a thief that has not been revoked can still erase the writes after they have reached a depot, as it can any others. That is [S1](S1-forged-snapshot-erases-unsent-writes.md).

## Test

`OnlyCopiesTest.oldChildNamesUnsent` fails without the mend. `aParentThatAlwaysHasUnsentWrites…` shows that the wait ends under load. Both use an honest neighbour, and no test forges its snapshot or its word.

## Cost

In a mixed fleet, a train in a tunnel may not show a neighbour's snapshot until it has reached a depot.
