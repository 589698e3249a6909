# N361. The status does not name writes that wait for a signature

Status: mended

Found by: a model that listed the known issues.

## How it showed

A depot held a train's writes back for want of a signature. Its log said so once, and `waiting_for` said nothing of it at either end.

## Cause

Only the receiver's link knew of the wait, and the wait changes no replica's state.

## Fix

The receiver already asks for the signatures twice a second. Both ends now time those requests (`SignatureWait`), and list a wait with the reason `signature` after 15 seconds. No message changes, so a train also names the wait at a depot of an earlier build.

The receiver no longer asks for signatures that it has, and that only wait for its usual sources. It used to advise `accept-loss --trust` for those too.

## Test

`SignedRelayTest.bothEndsNameTheWaitForASignatureWhileItLasts` fails without the fix.

## Cost

`waiting_for` has a new reason, and can have an entry while the replica is `current`. The entry lasts only as long as the link, and the train's can stay for five seconds after the wait has ended.
