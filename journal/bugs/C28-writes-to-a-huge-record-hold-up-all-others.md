# C28. One batch holds up every write for 32 to 47 s

Status: partly mended

Scripts: `writes-to-a-huge-record-hold-up-all-others`

## How it showed

One batch holds up every write for 32 to 47 s. `writes-to-a-huge-record-hold-up-all-others`. `RecordEdits.takeInParts` reads the record again for each part, on the commit lane.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`FieldBuckets` deals the record's entries to the batch's parts in one pass, so the record is no longer read for each part. The wait fell from 32 to 47 s to 12 s, on a busy machine, where the same batch with `latest` makes others wait 2.2 s.

**What is left.** The script still fails. A profile shows the rest to be work for each of the batch's 1.1 million fields, on the commit lane. A part with a put or a delete still reads the whole record.
The root is that writes are prepared on that lane. To prepare elsewhere, the commit must know that the record has not changed since. `StoredRecord.isWithin`, given the map of the view that was used, tells that in one pass.
The lists would be made with provisional ticks and renumbered at the commit, which falls back to today's way if the record or the clock has changed. This was not tried: it alters what a write replaces, so it wants a session's testing.

## Test

`RecordEditsTest.aRecordIsReadNoMoreOftenForManyPartsThanForTwo`, and `MergeModelTest`, which holds the parts against a model.
The tests of the first mend were run on the code from before it, and failed.

## Attack

Six wide patches in one batch, to a record with 21,000 conflicts, gave the same values and conflicts as the same patches sent one by one. The wait that is left was not measured again.

## Cost

Up to 80 bytes for each field of a wide batch, while it is prepared.
