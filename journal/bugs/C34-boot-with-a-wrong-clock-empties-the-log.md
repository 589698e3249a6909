# C34. One boot with a wrong wall clock empties a depot's whole log

Status: mended

Scripts: `boot-with-a-wrong-clock-empties-the-log`

## How it showed

A depot started once with its wall clock a day wrong. At that start, or at the next, it dropped its whole log, and a train that had been away for seconds took a snapshot.

## Cause

The log's time was steady within one run, but began at the wall clock at each start.

## Mend

A process counts on from the time of the log's last arrival (`Log.resumeMillis`), so the log ages only while its replica runs.

## Test

`LogAgeTest`, in the simulator: all three cases failed without the mend. The third is the opposite fault, a log that was never cut. The script passes in its modes `slow` and `fast`.

## Attack

A depot was started five times with its clock a day or 400 days fast or slow, or right, and killed between starts. Its log kept every write, and the absent train got a delta. Nothing was found.

## Cost

Time spent switched off, and between the last write and a restart, no longer counts, so such a log is kept longer, up to `--log-max-size`. No format changes. After going back to an earlier release, the log is cut sooner by that much, once.
