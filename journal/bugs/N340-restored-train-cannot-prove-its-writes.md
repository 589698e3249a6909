# N340. A restored train cannot prove the writes that only its backup has

Status: mended

## How it showed

A model found it with `simulate --wider --seed 3400000815` on bdba4b5a. Under TLS, a depot and a train are both restored from backups, and the train's is the later one. The depot refuses the train's snapshot as unsigned, and both stay `restoring` until an operator runs `accept-loss --trust`. Seed 3400000386 ended in the same way after a train had lost its `outbox/`.

## Cause

A train proves other writers' writes with the maps that depots have signed. Those were kept in one file, `outbox/signed-maps`, and left out of backups, on the ground that any depot can sign them again. But a train needs them most when the depots have lost those writes, and then no depot can.

## Mend

A backup has the file in a new numbered field of its header, and `restore` puts it back. A running train keeps a second copy in `log/`, and a start repairs whichever copy has lost maps.

## Test

`RestoredProofsTest` has a case for the backup, one for the lost outbox and one for the repair. `OutboxFilesTest.aBackupBringsBackTheSignedMaps` covers the real backup format. It was not tried on real processes.

## Cost

Under TLS a train makes one more fsync for each signed map, which is up to five a second, on the lane that commits clients' writes. Backups that earlier builds made have no maps, and still need `accept-loss --trust` in this case.
