# C51. A passing lack of descriptors ends the process, and an `Error` ends background work for good

Status: mended

Found by: a tester, by reading.

## How it showed

Only in tests. With real processes, `EMFILE` during an ingest met the flusher, which tries again. A commit or a catch-up that had to flush for itself would have stopped the replica.
And a `StackOverflowError`, or no memory for a thread or a direct buffer, ended the thread of the flusher, the sweeper or the indexes, while the replica went on without it.

## Cause

Any IO error in an ingest counted as leaving the store in doubt. `BackgroundTask` caught only exceptions.

## Mend

"Too many open files" is tried again like the failure of a flush's own files, unless RocksDB has stopped. `BackgroundTask` treats the virtual machine's errors as it does any other failure. A full heap still ends the process, and so does a log that cannot open its next segment.

## Test

`BackgroundErrorsTest.anIngestThatFindsNoDescriptor…` and `BackgroundTaskTest.workThatTheVirtualMachineCouldNotDoIsTriedAgain` each failed without its mend.

## Attack

An attacker lowered a real train's limit for five seconds, and it stopped: the snapshot that it was receiving had to be thrown away, and that failed likewise. That is now tried again each second (`SpoolPipeline`).
`FailedWriteTest.norDoesAPassingLackOfDescriptors…` failed without that, and `passing-lack-of-descriptors-ends-a-snapshots-receiver` passes.

## Cost

None.
