# N290. After a key is replaced, a running Java client fails one call for each pooled connection

Status: mended

Found by: a model that tested dee485f8, on real processes.

## How it showed

A replica was revoked, and had reloaded a new certificate. Eight of a client's next twelve writes threw `NoAnswer: its certificate is revoked`. The fix of N42 had caused this.

## Cause

The check before each request judged the certificate of an old pooled connection, and failed the call.

## Fix

Nothing has been sent at that point, so `Http.sendOnce` goes on to another connection. It gives up once two new connections have been refused, since the first may have resumed an old session. An expired certificate takes the same path, which no test runs. The TypeScript client leaves TLS to `fetch`, and has no such check.

## Test

`OperatorIT.aRunningClientFailsNoCallAndMissesNoChangeOnceAKeyHasBeenReplaced`.

## Cost

A call to a replica that is still revoked makes two handshakes.
