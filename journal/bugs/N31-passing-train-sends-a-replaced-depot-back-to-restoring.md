# N31. A passing train sends a replaced depot back to restoring

Status: partly mended

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

A passing train can send a replaced depot back to `restoring` until that train returns.

What it takes: replacing a depot.

## Cause

`StateMemory.noteOwnWrites` adds a target although the name was retired.

## Mend

A new disk must catch up before it answers, and it still does. But an operator who retires the name, or accepts the loss, has said that the old disk's last writes may come late. So a train's copies of them are now an ordinary upload, which holds up no reads. If another depot has them, the disk is still `restoring` until they have crossed.

That is safe only if the disk cannot have made and lost those writes itself. It knows that if it was restored in this run, or if their clock is an ancestor of one that it had at its start.

## What is left

After a restart, writes under an unknown clock, or beyond one of the disk's last clocks, look just like those that a rolled-back image has lost. The depot then still refuses reads until they come, since the other choice would give wrong answers.
The roster cannot tell the two apart, because the train learns of the new disk on its first visit. Saving the last clocks that the disk inherited would cover some more cases. A clock that named its disk would cover all, but changes the log's format.

## Test

`LateWritesTest.aPassingTrainWithWritesOfARetiredDisk…` takes the place of the script. `evenIfTheSuccessorHasRestarted…` is expected to fail.
The simulator's audit demanded the bug. It now leaves out a train's copies of the writes that a name had made before it was retired.

## Cost

None.
