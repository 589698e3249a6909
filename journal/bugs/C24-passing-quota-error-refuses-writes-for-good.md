# C24. One quota error gives 507 until a restart

Status: mended

Scripts: `passing-quota-error-refuses-writes-for-good`

## How it showed

One quota error gives 507 until a restart. `passing-quota-error-refuses-writes-for-good`. RocksDB stays stopped.

## Cause

RocksDB recovers by itself only from ENOSPC. After any other error in a compaction it refuses every ingest until it is opened again.

## Mend

A listener clears the error of a compaction, which has changed nothing (`BackgroundErrors`). RocksDB then tries again each second, so after five failures `CompactionPause` turns compaction off for five minutes, from the next flush. A quota's error in writing the MANIFEST cannot be cleared, and has the replica start again within its process.

## Test

`BackgroundErrorsTest` failed without the mend. It fails a compaction with a bad block, as a quota cannot be had in a test. The script passes, also with `--control`, and so did a copy that fails the MANIFEST's write.

## Attack

Ran about four minutes of random spells of ENOSPC and EDQUOT under load, on the MANIFEST and other files. Writes were taken again at the end, none was lost, and none that got 507 was saved. The process ended once, in a spell that failed fsyncs too.

## Cost

One more use of RocksDB's C API.
