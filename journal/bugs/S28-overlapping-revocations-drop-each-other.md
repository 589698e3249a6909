# S28. Revocations that overlap drop each other

Status: mended

Scripts: `overlapping-revocations-drop-each-other`

Found by: the tester of the operator's tools.

## How it showed

Four `certs revoke` commands ran at once, and each said "Revoked". The list had one entry, and three of the trains went on writing.

## Cause

Each read the list, added to it and replaced it, with no lock.

## Mend

Issuing and revoking hold a lock on the file `.lock~` in the authority's folder, and wait for it.

## Test

`RevocationStoreTest.revocationsThatOverlapAllCount`, with six threads, failed before the mend. The script, with four processes, passes.

## Attack

Two `certs init` at once both succeeded, and sometimes left a key and a certificate that did not match. It takes the lock too now. `ofSeveralWhoMakeAnAuthority…` failed before that.

## Cost

One empty file. Certificates are issued one at a time.
