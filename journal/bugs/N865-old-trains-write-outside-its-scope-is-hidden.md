# N865. N907 came back on any train that was older than its log

Status: mended

Found by: a model tester, breaking the fix of N907.

## How it showed

With `--log-retention 10s`, N907's own script failed: the newer reading got 200, and was never shown.

## Cause

The list of far stamps is kept only while there is one. If the log had been cut since, it began again from a scan of the store, which has no record outside the scope. Every test of N907 had a young train.

## Mend

A scoped train begins again from the start of its log, and follows that even while the scan runs. `OutsideWritesTest.andSoItDoesOnATrainThatIsOlderThanItsLog` fails without that. The first such write after a far stamp reads the train's log through, as it already did on a young train, which we did not time.
