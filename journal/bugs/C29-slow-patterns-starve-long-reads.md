# C29. Six slow patterns starve every long read

Status: mended

Scripts: `slow-patterns-starve-long-reads`

## How it showed

Six slow patterns starve every long read. `slow-patterns-starve-long-reads`

## Cause

As above, from reading the source at 0b2edc2.

## Mend

A query whose patterns have a size of over 64, and that is not over within a second, runs on a reader of its own. Two are admitted at a time, and take turns by the record. The rest wait without holding anything that other reads need.
Nor does it get the one wide window for records of very many fields, which the attacker had it keep.

## Test

`QueryCallsTest.slowPatternsHoldUpNoOtherLongRead`. The script passes: 1.6 s alone, and 1.2 s beside the queries.
The tests of the first mend were run on the code from before it, and failed.

## Attack

A slow pattern kept the one wide window while it worked on a record of 600,000 fields, and a digest of 5 s had not ended after 60 s. That was mended and rechecked. Slow queries with large limits, and smaller patterns, starved nothing.

## Cost

One more reader's core and memory. Long queries with large patterns wait for each other. A smaller pattern still keeps its turn for a record, about a second for each megabyte at worst.
