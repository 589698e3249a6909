# C8. An index on long arrays runs the replica out of memory

Status: mended

Scripts: `index-on-long-arrays-runs-out-of-memory`

## How it showed

An index on long arrays runs the replica out of memory. `index-on-long-arrays-runs-out-of-memory`, also with `default-heap`. `BlockTableReader` holds 64 rows of any size for each level, outside every budget.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`BlockTableReader` keeps a block of over 16 KB without its long values. Each is replaced by its place and a checksum, taken from the copy that was checked, and is fetched when it is wanted.
An ordered query stands in every segment at once, so its readers share 2 MB, and one whose block is larger than its part drops it between steps. A merge takes 64 levels at most, and wide rows count by their size when levels are sorted and extended.

## Test

`SegmentLevelsTest.aReaderHoldsLittleOfABlockOfWideRows…`. The script passes, also with `default-heap`, as do `StoreRunIT` and the audit's scenarios of indexes and queries.
With whole blocks kept the test fails.

## Attack

Two indexes over rows of mixed widths took 80 s of puts and deletes with a heap of 384 MB. About 400 sorted queries through them, and as many counts, matched a model. Nothing was found.

## Cost

The files are unchanged. A query over hundreds of segments copies blocks out again, which was not measured. A block is still copied whole for a moment while it is checked, which is 16 MB at most.
