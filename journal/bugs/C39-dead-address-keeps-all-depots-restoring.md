# C39. A dead address keeps depots that have all lost their disks `restoring`

Status: mended

Scripts: none. `RollCallTest.anAddressThatHasNeverAnsweredHoldsUpAWipedHubButNotItsFleet` holds it.

Found by: the author of the history check.

## How it showed

In [the history check](../checks/2027-01-05-second.md), seeds 656 and 659 (D23). All three depots had lost their disks, and two listed an address that never answers.
Two minutes after healing the data was identical, but the depots said `restoring` and the trains `catching-up`. Their status named the way out. 85565ec does the same.

## Cause

A depot takes a train's word only once every peer that it lists has answered, since one that has not may be sound. That came with the mends of W5 and W6. A mistyped address looks just like a depot that is away.
Since [W24](W24-replaced-depot-takes-the-word-of-an-offline-fellow.md) a single depot on a new disk waits likewise, if no fellow of its has a link to a third that is sound.

## Mend

Tried, and not kept. The trains know the depots' names, so the attempt let a depot do without an address at which nobody had ever answered, once every depot that the trains name was in reach.
That gave a wrong answer at once, on all three seeds of this case. A train enters a tunnel. Two depots are added, one of which lists the other, and more is written. The listed one is then cut off, the rest lose their disks, and the train comes back.
It names only the first depot, so the empty ones left `restoring` on its word, without writes that they had confirmed and that the listed depot still held.

**No rule can do both.** Take that run, and one in which the listed depot was never started, and nothing was written meanwhile. The empty depots have the same settings in both, the train has the same disk, and the address is as silent.
So whatever ends the wait in the second gives a wrong answer in the first. It would not help to tell trains more, since the train was away when the depot was added. Only an operator knows which it is.
The wait costs time and the alternative a right answer, and the owner's rule for an empty depot is that its peers must all have answered.

**For a hub beside its sound spokes,** a second attempt had each depot tell its fellows which of its addresses had never answered, and let its successor do without those. On all three seeds of the case below, the hub then said `current` without writes that it had confirmed.
The news can be out of date, since the address may first answer while the hub is cut off from all its spokes. The spokes then have the same disks, and hear the same, as if it had stayed dead.
The hub could keep its news true only by refusing that link until it had told a spoke. In just those runs it then loses its disk, so the writes would be lost, where now they are only waited for.

The status names the address. Taking it out ends the wait, and so does `accept-loss` on one depot.

## Test

Its script. `RestoringTest.emptyDepotsWaitForAnAddressThoughTheirTrainNamesNoDepotThere` is the case that the first attempt failed, and `AwaitedDepotsTest.aHubWaitsForAnAddressThoughThatWasSilentForAllThatItsSpokesKnow` the second.

## Attack

There is no mend to attack.

## Cost

None yet.

## Since the roster

A depot becomes level by [members, and never by addresses](../roster.md), so a dead address no longer holds up other depots or any train. `dead-address-keeps-all-depots-restoring` passed, and was deleted.
A depot that holds a roll call does refuse its own clients' reads while it lists an address that has never answered, since the alternative is the wrong answer of [W24](W24-replaced-depot-takes-the-word-of-an-offline-fellow.md). Taking the address out ends that wait, and so does `accept-loss`.
