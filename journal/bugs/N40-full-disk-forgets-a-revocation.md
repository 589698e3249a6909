# N40. A replica with a full disk forgets a revocation at a restart

Status: mended

Found by: a model that tested d8a37b6d.

## How it showed

A full depot's status counted a revocation. After a restart while cut off, it took the revoked train's delete.

## Cause

`RevocationStore.save` needed a new file, and swallowed the error. Reading had the same mistake: an unreadable file counted as missing, and could then be overwritten.

## Fix

`RevocationFiles` keeps two more copies with 128 KB to spare, and overwrites them in turn when the disk is full. Revocations only grow, so reading takes the union of the three files, and needs no sequence numbers. If the files exist and none can be read, the replica does not start.
A revocation holds at once, but the status counts it only when it is on disk, and warns while the disk refuses it.

One spare file that is renamed over the old one was rejected, since it serves only one revocation. A single copy that is overwritten in place can be torn.

## Tests

`RevocationOnFullDiskIT`, and `RevocationStoreTest.unreadableFilesLoseNothing…` and `aRevocationHoldsAtOnce…`.

## Cost

A replica under TLS takes 256 KB more, and writes the copies once after each start. An older folder whose only `revoked.pem` stays unreadable needs that file replaced before it starts.
