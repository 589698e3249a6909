# N20. A backup that is taken under load lacks some parcels

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

Under TLS, a train in a tunnel was backed up while its clients wrote, and was later restored from that backup. It never delivered the backup's last writes, nor any that it made afterwards, and every replica said `current`.

## Cause

`BackupCall.take` noted the outbox's end before it opened the snapshot. A write that was saved in between was in the snapshot and had no parcel. A restored replica has no log, so the train could offer that write only in a snapshot, which a depot refuses unless a depot has signed for something in it.

The same model saw by reading that `BackupWriter` stepped over a parcel that neither copy of the outbox would give. Such a backup passed `verify`.

## Mend

`BackupSource` opens the snapshot first. A parcel is saved before the store shows its writes, so the outbox then reaches at least as far as the snapshot. The restored replica admits the few parcels that are newer than the snapshot.

`Outbox.readEvery` throws if it cannot read a parcel that the outbox still holds, and the backup fails. A parcel that was released during the backup is settled, and is not needed.

## Test

`OutboxFilesTest.aBackupHasTheParcelOfAWriteThatIsSavedWhileItsSnapshotOpens` and `aBackupFailsRatherThanLeaveOutAParcelThatItCannotRead` both failed without the mend. The tester's case passes on real processes.

## Cost

While a parcel is unreadable in both copies, the replica cannot be backed up. The format is unchanged.

## What this does not cover

Backups that d8a37b6d has already taken may lack parcels, as those of 0.3.0 do (N22). So may a backup of a replica whose full disk has left its outbox behind its log. Both need parcels to be rebuilt from a store.
