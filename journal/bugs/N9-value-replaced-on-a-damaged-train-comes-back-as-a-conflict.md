# N9. A value replaced on a damaged train comes back as a conflict

Status: mended

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

A value that a damaged train replaces after a long absence can return as a conflict, although nobody else changed the record.

What it takes: damage, and a long absence.

## Cause

 `Removals.of` compares with the whole store's `reclaimed()` map.

The doubt is real. Somebody may have deleted a higher value that hid this one, and the tombstone may be gone.

## Mend

Nearly every removal leaves a trace in its record, which is a later version or a tombstone that names one (`RemovalTraces`). Before a depot reclaims, it lists the few records that keep a value and would lose their last trace (`TraceSurvey`), and saves that list with what it held at the time (`ReclaimHistory`). If a record is in no list, and has no trace of a write that the train lacked, the highest value is the one that the train showed.

Three simpler ways were rejected by reasoning. Taking the highest value regardless erases a conflict. Keeping untraced tombstones in the record would keep one for ever whenever an id is deleted and used again. Listing every record that loses a tombstone would list most of a busy fleet's.

The value still stays as a conflict, as in [W34](W34-delete-during-a-store-refill-is-undone.md), if the depot's history does not reach back far enough. It covers about ten times `--reclaim-after`, and starts again after an upgrade, a whole snapshot or damage. So it does in a record of over 512 KB, and if only a train admits the write.

## Test

Each case of `LongAbsentBlindWritesTest` fails if the history always gives the opposite answer. The finder's script passes.

## Cost

A depot reads its store once more each time that it reclaims, which is four times a day by default, and reclaims that much later. It keeps the file `log/reclaim-history`, of under 10 MB for 2,400 writers by calculation. Neither was measured.
