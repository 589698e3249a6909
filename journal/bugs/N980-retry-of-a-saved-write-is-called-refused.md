# N980. The retry of a saved write is called refused

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A keyed write was saved, and its answer was lost. The train then got a new disk, or served 12,000 other keys. Both clients ended the retry in `Refused`, which means that nothing was saved, so a program would save it twice.

## Cause

Every refusal says how far back the replica's keys reach. The Java client heeded only a reach of 0, and the TypeScript client compared it with the start of the retry, not of the first attempt.

## Mend

Both compare the reach with the key's age, and throw `NoAnswer` unless it is longer. A retry whose first attempt was truly refused long ago now ends in `NoAnswer` too, since the replica cannot vouch for it.

Tests: `KeyedWriteTest.aRetryIsRefusedOnlyIfTheReplicasKeysReachBackToItsFirstAttempt`, and its twin in `errors.test.ts`.
