# N93. A reverted train keeps its wrong store, and says `current`

Status: mended

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

In plain seed 1400001090 on 563350ff, replicas differed a minute after healing. All said `current`, held the same tags, and had nothing parked. A reverted train lacked the writes that it had made before the revert.

## Cause

Its depot's log no longer had those writes, so the train had to replace its store. It does that once its outbox has released the parcels of the fork. But the outbox drops whole segments, and a later write in the same segment was unsettled. Beside a depot of the previous release, a write stays unsettled until the train's log drops it, which can take hours.

## Mend

While a new store is wanted, `OutboxRelease` drops each settled and flushed parcel by itself. The train still says `current` in the seconds before it replaces its store, which belongs to [L17](L17-reverted-machine-reuses-tags.md).

## Test

`ForksTest.aLaterUnsettledWriteDoesNotPutOffTheNewStore`.

## Cost

Until the store is replaced, each flush that frees a parcel also reads the outbox through.
