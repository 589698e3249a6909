# N291. An open Java stream goes on following a revoked replica

Status: mended

Found by: a model that tested dee485f8, on real processes.

## How it showed

Fifteen seconds after the client had got `revoked.pem`, its feed delivered a new write of the revoked replica. A live query did the same.

## Cause

The certificate was checked only when a request was sent, and a stream is one request.

## Fix

`CheckedBody` checks it again as bytes arrive, at most ten times a second. A feed then redials until the replica has a valid certificate. A live query, an export or a backup throws `NoAnswer`.

## Test

`OperatorIT.anOpenStreamTakesNothingMoreFromARevokedReplica`.

## Cost

A stream also ends when the certificate that it began under expires, even if the replica has a new one.
