# W60. An edit that two replicas saved leaves two values

Status: partly mended

Found by: the author of the offline tablets, and then history 19002.

Scripts: `edit-saved-twice-passes-a-latest-write`

## How it showed

A train saved a tablet's edit, and a clerk deleted the record there. Another train saved the tablet's retry. The record then came back for good.

## Cause

The two saves were two writes. The tablet removed the spare one when it next synced, but only if it did sync, and only while the record still had the evidence.

## Mend

The receipt gives both writes [one origin](../twins.md), and the merge rules take them for one value.

## Test

`EditSavedTwiceTest`, `BlindWriteOverReceiptTest`, and two cases in `offline.test.ts`, one of which closes the tablet before the saves meet.

## What is left

The two saves have different stamps. A `latest` write that saw neither can rank between them, and so hide only the first. A replica drops a hidden value, so a later write there cannot name it. The second save then shows, usually as a conflict under that later write.
The record is what it would be if only the second replica had saved the edit. Nothing is lost, and all replicas agree. A delete is spared this, since it goes by the receipts, unless it is blind or a `latest` put has hidden the receipt too.

**This can be prevented, and is not.** The lowest twin could stand in place of the highest, and leave a lasting note when it is hidden. That is a new kind of cell, which the passes over large records, the repairs of forks and `salvage` would all have to know.
