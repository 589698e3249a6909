# W14. A salvaged write is shown, and spreads, without one that its author had read

Status: partly mended

Scripts: `older-log-strands-intact-writes`

## How it showed

A salvaged write is shown, and spreads, without one that its author had read. `salvaged-write-overtakes-what-it-followed`
L4's mend supplies what is missing. After repeated damage the simulator also showed a writer's own order broken, once `excuseUnrelatedPast` was taken out.

## Cause

Nothing named what a gap in the newest segment had held, so salvage guessed from the writes that the later ones replace.

## Mend

`open-spans` (see L4) is the newest segment's missing next head, so the test is exact everywhere. Where it says nothing of a gap, nothing after that gap is placed. The simulator's `excuseUnrelatedPast` is gone.

## Test

`SalvageTest.aWriteWaitsForOneThatItsAuthorHadRead…` and `SalvagedLogTest.whatFollowsAGapInTheNewestSegmentWaits…` failed with the test taken out. `salvaged-write-overtakes-what-it-followed` passes, also with `--control`.

## Attack

Found no way for a salvaged write to overtake another, by reading. Still open, and new: if the newest segment was written by an older release and is damaged, the intact writes after the gap wait for an operator even when a depot has filled it, where 0b2edc2 delivered them. The replica does say that they wait.

## Cost

A gap of which nothing is known needs an operator, where 0b2edc2 placed the later writes by itself: `tideline salvage` prints them, and the replica says that they wait. That is so for damage to a segment that an older release wrote last, to both the segment and its spans, or to the last half second before a power cut.

**What is left** is that cost, which `older-log-strands-intact-writes` shows. Nothing on such a disk says what the gap held, so any rule that placed those writes would be the guess that caused this bug. They are kept, and the wrong answer was judged the worse of the two.
