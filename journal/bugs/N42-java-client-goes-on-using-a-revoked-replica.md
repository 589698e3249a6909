# N42. A running Java client goes on sending its token to a revoked replica

Status: mended

Found by: a model that tested d8a37b6d.

## How it showed

After a train was revoked, a new client refused it. A client that had called it before sent its token and three more writes.

## Cause

The check was in the trust manager, which runs only in a full TLS handshake. A pooled connection makes no handshake, and a resumed session looks at no certificate.

## Fix

`CheckingExecutor` checks the connection's certificate for revocation and expiry just before each request is written, and the check in the handshake is gone. A refusal also forgets the TLS sessions. Otherwise the client would keep resuming one with the old certificate, and refuse a replica that has since been given a new one.
The commands use this client. A pinned certificate is exempt, as before. Open streams were left out at first: see [N291](N291-java-feed-goes-on-following-a-revoked-replica.md). The TypeScript client leaves TLS to `fetch`, and has never read revocation lists.

Giving connections a short life was rejected, because it leaves a window and does not stop resumption.

## Test

`OperatorIT.aRunningClientRefusesARevokedReplicaUntilThatHasANewCertificate`.

## Cost

Each HTTPS request reads `revoked.pem`, which is parsed again only if it has changed.
