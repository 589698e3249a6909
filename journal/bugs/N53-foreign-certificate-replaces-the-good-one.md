# N53. A certificate of another authority replaces a replica's good one

Status: mended

Found by: the tester of the operator's tools, a model.

## How it showed

`cert.pem` and `key.pem` of another authority were copied beside the old `ca.pem`. The replica reloaded them with no warning, and could not link after its next tunnel.

## Cause and fix

`Credentials` checked the name, the key and the lists, but never the certificate against the folder's own authorities. It now does, so the last good set stays in force.
Dates and revocation are left to the peers on purpose, since a train with a wrong clock or an expired certificate must still start and take writes.

## Test

`SecurityTest.aCertificateThatItsOwnFolderDoesNotTrustIsNotUsed`. The forger in `onlyTheFleetsOwnCertificatesOpenALink` had such a folder, and now trusts both authorities, so it is still the depot that must refuse.

## Cost

A replica does not start with such a folder, as with other files that do not fit together.
