# S27. A power cut at the authority undoes a revocation

Status: mended

Scripts: `power-cut-undoes-a-revocation`

Found by: the tester of the operator's tools.

## How it showed

The authority's machine lost power just after `certs revoke` had said "Revoked". It came back with the old `revoked.pem`. The operator copied that to a depot, and the stolen train went on writing.

## Cause

The authority replaced its files in one step, but synced neither them nor their folders.

## Mend

Every file of an authority, and of a replica's folder in it, is synced before it takes its name, and its folder after (`Pem.write`).

## Test

`RevocationStoreTest.aRevocationIsOnDiskBeforeItIsReported` failed before the mend. The script, which shuts an ext4 down without flushing it, passes.

## Attack

A tester traced the system calls of `certs revoke`, and found nothing. Nobody but the finder has cut the power, and `init` and `issue` were not attacked.

## Cost

Two fsyncs for each file. A revocation writes one file for each replica's folder that is still in the authority's.
