# N205. A reverted train that loses its outbox forgets that it must replace its store

Status: mended

## How it showed

A model found it with `simulate --wider`. A reverted train has found its fork, and the first set of writes has left the depot's log. The train loses both copies of its outbox before it has replaced its store. It then says `current` without the first set for good. The other replicas have both sets, and the scrub reports the difference.

## Cause

`Forks` saved its decision to replace the store only in the outbox's root. A backup has the store but not the root, so a train that was restored from a backup of that store forgot the decision too.

## Mend

The log's metadata, which backups include, has a copy of how far the repair has come (`SavedForks`). A start uses it if the root says nothing.

## Test

Both cases of `RememberedForksTest` fail without the fix. It was not tried on real processes.

## Cost

One more numbered field in the metadata, which earlier builds skip.
