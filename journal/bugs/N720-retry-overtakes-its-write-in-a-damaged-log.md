# N720. A retry is saved while its first attempt waits in a damaged log

Status: mended

Found by: a model that ran `strict-history` with damage, on real processes.

## How it showed

A depot was killed with a keyed batch logged but unanswered, and an earlier part of its log was damaged. After the restart the retry was saved under new tags. Half a second later the first attempt came back from the set-aside log, and both reached every replica.

## Cause

A replica stops restoring once it holds all that it had shown, and an unanswered commit was never shown. `EarlierAttempts` took a receipt without its writes for one that a crash had cut off, unless the replica was restoring.

## Mend

Such a retry also gets 503 while a set-aside log has writes that are not back. Writes now count as held once they are logged, since that is when the set-aside log stops counting them.

## Test

`RecoveryFromDamageTest.aRetryIsNotSavedAgainWhileItsUnansweredWriteWaitsInTheDamagedLog` failed without the mend.
