# N205. A reverted train that loses its outbox forgets that it must replace its store

Status: open

Scripts: none

## How it showed

A model found it with `simulate --wider`. A reverted train has found its fork, and the first set of writes has left the depot's log. The train loses both copies of its outbox before it has replaced its store. It then says `current` without the first set for good. The other replicas have both sets, and the scrub reports the difference.

## Cause

From reading: `Forks` saves its decision to replace the store only in the outbox's root.

## Mend

None was tried. The decision could be saved in the log's metadata too.

## Test

`OpenForksTest.aWriterStillReplacesItsStoreIfItLosesItsOutboxFirst` is expected to fail.
