# N611. A blind write cannot resolve its own clock's value

Status: mended

Found by: a model that read N390's fix at 7becd0a9. It was shown in the simulator, and not on real processes.

## How it showed

During a refill, a train saved 30, a depot's 40 hid that, and the train then saved a value whose `resolves` named the 30. The 30 stayed as a conflict on every replica.

## Cause

`BlindEdit.writesOf` kept only the resolved tags that the parcel's needs cover, and those leave out the blind clock itself. That was harmless while a write replaced all of its own clock's values, which N390's fix ended.

## Fix

It also keeps the earlier ticks of the write's own clock.

## Test

`BlindWritesTest.aLaterBlindWriteCanResolveIt`, which failed on two of its three seeds without the fix. It shares its set-up with N390's two tests, whose steps and assertions are unchanged.

## Cost

None.
