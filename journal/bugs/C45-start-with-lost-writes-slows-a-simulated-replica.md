# C45. After a start with lost writes, a simulated replica acts only twice a second

Status: mended

Scripts: none

## How it showed

The lead found it with `simulate --store`, in seed 519202111856 at 63f6830d, one of 110. A train whose log had been damaged was not current within a minute under load. It applied one batch every 500 ms, though each took a few.

## Cause

A change makes the replica look at its state again, but no sooner than 5 ms after it last did. That time was first set at the end of its constructor, and a set-aside log reports a change before then.
The simulator's steady clock may read below zero, so the look was put off for days, no other was booked meanwhile, and only the regular one was left. A real process counts from zero, and was not affected.

## Mend

The time is set first.

## Test

`SalvageTest.aTrainThatStartsWithLostWrites…` failed on three seeds of six without the mend. With the wait capped, the seed ran clean on its own commit.

## Attack

A tester read it, and started a real train with a damaged log, which went as before. The bug needs the simulator's negative clock, so real processes cannot show it.

## Cost

None.
