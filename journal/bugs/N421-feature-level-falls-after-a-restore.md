# N421. The feature level falls after a restore

Status: partly mended

Found by: a model that tested bdba4b5a, on real processes.

## How it showed

An only depot and its train were restored from backups that were taken at level 2. The depot ended at level 0, where a stolen train can forge anything.

## Cause

The level is kept in the outbox's root, which a backup leaves out.

## Fix

The backup's header has the level as field 4. A restore leaves it in `log/restored-level`, and a migration moves it into the root at the first start.

The first plan was to write the root during the restore. But an outbox that has a root does not count as new, which would have changed which writes count as settled and which receipts are believed.

## Test

`OutboxFilesTest.aRestoreBringsBackTheFeatureLevel`.
`EarlierBackupTest` is expected to fail: a depot that is restored from a backup without a level stays at level 0 while the train that knows the level is away.

## Cost

There is one more migration. A backup by an earlier build has no level, so a replica that is restored from it must still learn the level from a peer or work it out again.
