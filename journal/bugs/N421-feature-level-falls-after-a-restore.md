# N421. The feature level falls after a restore

Status: mended

Found by: a model that tested bdba4b5a, on real processes.

## How it showed

An only depot and its train were restored from backups that were taken at level 2. The depot ended at level 0, where a stolen train can forge anything.

## Cause

The level is kept in the outbox's root, which a backup leaves out.

## Fix

The backup's header has the level as field 4. A restore leaves it in `log/restored-level`, and a migration moves it into the root at the first start.

The first plan was to write the root during the restore. But an outbox that has a root does not count as new, which would have changed which writes count as settled and which receipts are believed.

A backup of an earlier build has no level, but it has the roster. If that shows the depot to have been level, lists every writer, and has every member supporting signatures, the depot had raised the level by the same rule. The migration then restores level 1. It does the same for a depot that has lost its outbox. Level 2 follows once all members have said that they support it.

## Test

`OutboxFilesTest.aRestoreBringsBackTheFeatureLevel`.
`EarlierBackupTest` restores a depot from a backup without a level, while the train that knows the level is away. It was an expected failure until the roster was read.

## Cost

There is one more migration. A backup of an earlier build whose roster has any member without that support, such as a train that had just joined, brings no level. Nor does a backup from before the level rose. That depot learns the level from a peer or works it out again, as on a new disk.

## A backup of release 0.3.0

It has no roster, so it was suspected that its depot could raise the level ahead of absent trains. By reading, `LevelReview` waits for every writer in the backup's lineage that the roster lacks. That leaves a train that had written nothing, which is the case of N140. This was not run.
