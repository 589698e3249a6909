# S26. After a full disk at the authority, a revocation misses its key

Status: mended

Scripts: `revocation-misses-a-key-issued-after-a-full-disk`

Found by: the tester of the operator's tools.

## How it showed

`certs issue` met a full disk, and succeeded when it was run again. A later `certs revoke` of that train said "Revoked", and the depots counted one more, but the train went on linking, reading and writing.

## Cause

The first try left half a line in `issued.txt`, and the second followed on from it. The two halves were read as one long serial number, and that was what was revoked.

## Mend

An entry is now the last 32 digits and the name at the end of a finished line. That also mends ledgers that are torn already. A last line that has no newline is not an entry, since half a name may be another replica's.

## Test

The three cases of `RevocationStoreTest.aLineThatAFullDiskCutShort…` failed before the mend. The script passes.

## Attack

A tester tore the ledger's last line in eleven ways, and found nothing. A torn line in front of an earlier release's shorter serial number was not tried.

## Cost

A line that is added by hand must end with a newline. A key that an earlier `revoke` has missed must be revoked again.
