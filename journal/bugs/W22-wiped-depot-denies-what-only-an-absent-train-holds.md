# W22. A replica that has lost its disk denies writes that only trains out of reach hold

Status: partly mended

Scripts: `wiped-depot-denies-what-only-an-absent-train-holds`

## How it showed

In [the history check](../checks/2027-01-05.md), seeds 406 and 512 (B19, B20). A depot with a restored or empty disk caught up from a sound fellow, and said `current` without writes that it had once held.
It was `restoring` again once a train showed it writes of its own.

## Cause

Nothing that it can reach knows of those writes. All that it sees is the same as if they had never been made.

## Mend

None is possible while the word of one sound depot ends restoring. The only other way is to wait for every train that it might have served, and so for any length of time, giving 503 meanwhile.
The proof: take two runs that differ only in whether the depot, while cut off from its fellows, saved a write that a train then took away. After the wipe every replica in reach has the same disk and hears the same in both. A fellow could tell it which trains it used to serve, but not which took anything, and one of 39 is always parked.
One case was in reach, and is mended: the fellow is linked to a train that has announced writes of the asker's own, and has yet to take them. It now tells the asker of that as a lag, so its word does not count meanwhile.

**One part has a mend left to try,** and no script of its own. In [seed 657](../checks/2027-01-05-second.md), the depot whose word was taken had been linked for 3 s to a train whose upload it still awaited. It holds its word back only if those are the asker's *own* writes, and these were the train's.

## Test

Its script, which passes with `--control`.
`RestoringTest.aDepotGivesNoWordWhileItsTrainIsBringingTheAskersOwnWrites` failed before that.

## Attack

None yet.

## Cost

A stolen train can keep a depot `restoring` from a fellow, until it is revoked.
