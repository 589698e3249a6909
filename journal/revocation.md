# Revoking a stolen train

**Problem.** A revocation held only where an operator had copied `revoked.pem`. In a trial, a revoked train simply failed over to the one depot that had been missed. The file was
readable only by its owner, so a copy made as root was ignored with a warning, and then stopped the next start. The refused train was told "closed by the peer".

## How a list travels

| option | verdict |
|---|---|
| As a record in a reserved collection | It would reach 9e0b540's trains for free. But it would wait behind a nine-hour backlog, any replica could overwrite or delete it, and a store that is being rebuilt would not have it. |
| **As a message on every link** | Chosen. It crosses one round trip after the handshake, ahead of most data, and also over depots' standby links. |

The ends exchange a digest first, since a list grows by about 50 bytes a certificate and a flapping link shakes hands every few seconds.

## Which list wins

The usual answer is the highest CRL number, or the latest date. 9e0b540's lists have no number, dates have a grain of one second and depend on the signing machine's clock, and
an authority restored from a backup would sign a *newer* list that lacks a revocation. So none wins: a replica refuses the union of all signed lists, and keeps only those that
no other includes, which is normally one. The cost is that a revocation cannot be taken back. Issuing a new certificate does that job.

## Telling the peer why

The first plan was to finish the TLS handshake and send a `Refusal` frame. That gives up the rule that no frame goes to a peer whose certificate has not passed, which the audit checks,
and cannot help a peer from an unknown authority. TLS has alerts for this. So revocation moved into the trust manager, and the refused end turns the alert into words. The refusing end closes only
its sending half at first, because a reset could otherwise overtake the alert.

A wrong guess: that an untrusted certificate draws `unknown_ca`. With BoringSSL it is `bad_certificate`, or `certificate_required` when the client sees that its issuer is not
among those asked for and sends nothing. The test for it failed, and all three now give the same advice.

## Tokens

Writing the runbook's steps showed that removing a token did not end a change feed that it had opened, so a thief could have gone on reading. An answer is now checked again whenever the
token file changes.
