# W22. A replica that has lost its disk denies writes that only trains out of reach hold

Status: partly mended

Scripts: `wiped-depot-denies-what-only-an-absent-train-holds`, `wiped-train-forgets-a-neighbour-that-leaves`

Found by: the author of the history check.

## How it showed

In [the history check](../checks/2027-01-05.md), seeds 406 and 512 (B19, B20). A depot with a restored or empty disk caught up from a sound fellow, and said `current` without writes that it had once held.
It was `restoring` again once a train showed it writes of its own.

In [seed 657](../checks/2027-01-05-second.md) the train was in reach: it had been linked for 3 s to the depot whose word was taken, and was still uploading. The author of that check found all three.

## Cause

Where the train is away, nothing that the replica can reach knows of those writes. All that it sees is the same as if they had never been made.
Where it was in reach, the depot held its word back only for the asker's *own* writes.

## Mend

**For trains out of reach** none is possible while the word of one sound depot ends restoring. The only other way is to wait for every train that it might have served, and so for any length of time, giving 503 meanwhile.
The proof: take two runs that differ only in whether the depot, while cut off from its fellows, saved a write that a train then took away. After the wipe every replica in reach has the same disk and hears the same in both. A fellow could tell it which trains it used to serve, but not which took anything, and one of 39 is always parked.

**Trains in reach are now waited for.** A depot tells each restoring peer, depot or train, while any of its trains has yet to deliver what it has announced (`AwaitedUploads`). The asker does not leave `restoring` while any linked depot says so.

- Whatever the asker once held, a train had before the asker linked. So each train is waited for only until it has once delivered what it announced then or since, and neither load nor trains that keep arriving can prolong the wait.
- The news is a lag that names no write and has no hop left. So it needs no new message, is not saved, and reaches no other depot. The lag for the asker's own writes, which did spread, is gone.
- A train counts for 2.5 s after its link ends, in case that was only reset. For the same reason a depot waits 2.5 s after the first word that it could take, so that its own trains and its other fellows have time to dial. It does not if it holds no write at all, or was given `--new-fleet`.
- A train with neighbours waits those 2.5 s too, and then for what each neighbour held as their link came up.

**What is left.** Besides trains that are linked to nobody, one at a depot that the asker has no link to is not waited for. The question would have to be passed on, and that has not been tried.
Nor is a train that has announced such writes and then left, as the second script shows. A claim could remember them, but a new replica would then wait for any train that is parked in mid-upload. That has not been tried either.

## Test

The first script shows the train that is away, and passes with `--control`.
Six of the first seven cases of `AwaitedUploadsTest` failed on every seed without the mend. The seventh is for the opposite fault. `RestoringTest.aDepotGivesNoWordWhileItsTrainIsBringingTheAskersOwnWrites` still passes.
`RelayedWordTest.anEngineOnANewDiskWaitsForItsCoachesWrites` failed on every seed before neighbours were waited for.
With real processes, a script had a train upload 2 MB at 1 Mbit/s. A depot with one fellow, a depot with two, and a new train each said `current` and 404 before the mend, and none did after it.

## Attack

At first only neighbours that streamed were waited for. A tester wiped a train whose neighbour had no radio. The depot's snapshot left that neighbour below the train's cutoff, so they never streamed, and the train denied a write that it had confirmed.
That was mended: `AwaitedUploadsTest.aTrainWaitsForANeighbourThatCanDeliverOnlyThroughADepot` failed on every seed before.

The first tester also saw a wiped train wait rightly as a follower and when it ran 85565ec, though not 0b2edc2. A ring of four neighbours under load, three of them wiped at once, restored in 2.6 s.
A second found that one reset of a neighbour's link ended the wait for good. A replica's own trains and neighbours now count for 2.5 s after their links end, as its depots' trains did. `RelayedWordTest.thoughTheirLinkIsReset…` and `AwaitedUploadsTest.andWaitsForThemThroughResets` failed on every seed before that, and the tester's script passes. A train that takes longer to come back, as after a slow restart, counts as out of reach.
A third could not end the wait with 19 resets at a wiped train, or six at a wiped depot.


## Cost

A depot, or a train with neighbours, takes 2.5 s longer to restore. A new or restored replica waits for the slowest upload at any depot that it is linked to, however thin that link is, or if that depot's disk is full.
A train also waits for as long as it stands beside a neighbour whose writes cannot reach it.
A stolen train that announces writes and never sends them can keep those replicas `restoring` until it is revoked. The status names the depot, and `accept-loss` ends the wait. A depot of an earlier release waits for no train.
