# W40. A page of an index that cannot be read makes queries miss writes

Status: mended

Found by: the tester of the core.

Scripts: none

## How it showed

An index's files could not be read for a moment, while writes were being saved. From then on a query by that index gave 200 and a count of 0, where a scan showed 200 records.
If the fault lasted, queries gave 500 or a wrong count, and the index was never built again. The tester cut the files short and put them back, and confirmed it with a device that really refused.

## Cause

The files were mapped. The JVM reports a mapped page that cannot be read by an `InternalError`, which was caught around the copy. But optimised code throws it at some later point, and no other code expected it.
So writes left the index's queue without reaching the index, and the thread that maintains the indexes died.

## Mend

The files are read, and no longer mapped (`SegmentBytes`), so a fault is an `IOException` at the read. The query then scans, and the index is built again.
An index is also given up if any other `Error` interrupts it while it takes writes.

## Test

`QueryEngineTest.aFileThatCannotBeReadCostsNoWrite`. Without the mend it fails only at its check that no file is mapped: the tests run without the optimising compiler, and the error then comes in time.
The tester's script, on real processes, passes in both its modes.

## Attack

A tester made 33 faults in the files, with kills, an earlier release's files, and a limit of 256 descriptors. All 1,542 queries were right. They did not try a device that refuses.

## Cost

A system call for each block of 64 rows that is read. The indexes keep up to a thirty-second of the process's descriptors, and open any further file for each read.
