# N38. One small query runs a replica out of memory

Status: mended

Found by: a model that tested d8a37b6d.

## How it showed

A record of 263 bytes, `[{"0":[{"0": ... }]}]` 32 arrays deep, and a selector on `a.0.0...0` with 48 parts ended a depot with `OutOfMemoryError`. A read token was enough. With an index on that path, replicas died again after each restart.

## Cause

At an array, a number both picks an element and names a member of each object in it. `FieldPath` followed both ways, so they doubled at each level.

## Fix

`PathWalk` enters an array only once for each number of names left. A path has at most 64 parts, so the work is linear in the record's size.

The same mistake was in three more places:

- Nested `$elemMatch` conditions reached one array in exponentially many ways, which took time but no memory. `ArrayVerdicts` remembers each condition's verdict on each array.
- Each remaining way listed every object that lacked the member, so a wide array was listed up to 32 times. Runs of "missing" are now listed once.
- The values that such a path finds can contain each other, so a sort key could be about a hundred times the record's size, for each of eight sort fields. A sort now takes the values that start within the first MiB.

Projections read the text once and treat numbers as names, so they were linear already. Merges were not examined.

## What was rejected

One pass with a bit mask of the live positions needs no table. But it finds values in document order, and so would change the sort order of records that were answered correctly before.

## Test

`NumberedPathsTest`. Four cases failed before the fix. The fifth compares 20,000 seeded paths with the old rule, which gives the same distinct values in the same order. The cases count values and steps, and so need no small heap or timer.

## Cost

Selectors and index entries are unchanged, so no index is built again. A sort can differ only for records in which objects inside arrays have numbers as member names, since a value is no longer repeated for each way to it. Each array on a path costs one entry in a small table.
