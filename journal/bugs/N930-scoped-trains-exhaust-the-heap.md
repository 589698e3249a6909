# N930. Returning scoped trains run their depot out of memory

Status: mended

Found by: a model tester, on real processes of df9984c0.

## How it showed

Sixteen scoped trains returned to 155 MB of records that packed well. Their depot exited on its default heap of 2 GB, and sometimes again after its restart.

## Cause

A round of filtering was sized by its packed bytes, and could copy 96 MB of rows for each stream. The share of the heap was looked at only after a round, and every stream's filtering ran before any stream's packing.

## Mend

`SliceWorkers` counts the bytes that each message holds, and those that each running job may add. While they fill the room, only the oldest message may read or filter, so it finishes and frees its rows. The room is a tenth of the heap for backlogs, and a twentieth for live streams. A round takes at most half of it, and a job 16 MB. A small heap also gets fewer threads, since a job that packs holds several blocks of rows. `ScopedCrowdIT` fails without it.

Dividing the room among the messages beforehand would have cut every round short in a crowd, even for narrow scopes that keep few rows. Counting changes nothing until the room is full.

## What is left

The room is no entry of `HeapShare`, whose shares already add up to the whole heap. Messages that are made from the range index are bounded only by the number of threads. We did not time a storm of scoped trains again.
