# W24. A replaced depot takes the word of a fellow that was offline until they linked

Status: partly mended

Scripts: `replaced-depot-takes-the-word-of-one-that-a-newcomer-made-sound`, `clone-waits-for-a-fellow-behind-the-oldest-version`

Found by: the tester of the operator's tools.

## How it showed

The tester of the operator's tools replaced a depot as the runbook says, while a third depot was cut off. The first had handed its writes over to the second. It came back empty and reached the third first, said `current`, and gave 404 for a write of its own that a peer had confirmed.
In a mesh that lasted for as long as the second depot was paused. In a star it took no fault at all, but only that the stale depot dialled 0.4 s sooner.

## Cause

An offline depot gives no word. But any link to a depot ended its being offline, even one to the empty asker, which had nothing to tell it.

## Mend

A depot whose linked fellows are all restoring gives no word while any other depot that it knows of is out of reach (`Restoration.awaitedBeforeGivingWord`). It goes by its view of the fleet as well as by its fellows, since a spoke has only ever met its hub.
It also takes back a word that it gave before it knew that the asker was restoring, and the asker goes by its latest map. The status of both names the depots that are missing.
The asker applies the same rule to the depots that it lists or knows of itself (`Restoration.takesWordOf`). It tells from the giver's report whether that has a sound fellow.

**What is left.** Two stale depots that are linked to each other are not offline, and their word counts as it always has, even if one of them is a newcomer that has only copied the other.
Where a depot of the oldest link version may hide who is in reach, only fellows are waited for, and not the rest of the view. To close all this, a depot on a new disk must wait for every depot and every address. That has not been tried, and goes beyond the rule that one sound depot's word ends restoring.

## Test

`RestoringTest.norADepotOfOneThatWasOfflineUntilItLinkedWithThisOne`, `evenIfThatKnowsOfTheOthersOnlyThroughTheHub` and `untilTheOneThatIsAwayIsRetired` failed on every seed without the mend. The tester's script passes, for the mesh and for the star.

## Attack

At first only the giver held the word back. A tester got the same wrong answer when the depot with the write had joined while the stale one was cut off, and when the stale one ran 85565ec. Hence the asker's rule.
`RestoringTest.orHasNeverHeardOfOneThatTheAskerLists` failed on every seed without it.

Random fleet 9553 then stayed `restoring` for good. Its founder's word was held back for a spoke in a tunnel, and meanwhile a clone made its disk seem old, so that no replica was sound.
A founder may now found the fleet again, until it restarts or meets a sound peer. `WaysOutTest.aFounderWhoseWordNobodyHasTaken…` failed on every seed before that.

Two more random fleets stayed `restoring`. In each the only sound depot was a clone, which waited for a fellow behind a depot of the oldest link version. Waiting only for listed peers beside that version let both pass, but was undone: a tester showed that an empty depot of 0.1.0 then brought the first wrong answer back.
So that wait stays until a direct link, a retirement or `accept-loss` ends it. About one random fleet in 2,500 meets it. `WaysOutTest.aWaitForAFellowBehindADepotOfTheOldestVersion…` shows the wait and the command.
A clone may still be unable to see the depots behind its original. That was not seen.

The history check then failed D23 in two runs of eight: a hub that listed a dead address stayed `restoring` beside both its sound spokes. Letting the words of two depots stand in for a silent address mended that, but was undone: a tester got `current` and 404 from a hub beside two offline spokes, while a third had its write.
So the wait stays, as C39. `RestoringTest.aHubWaitsForAnAddressThatDoesNotAnswer…` fails with that shortcut.

A second tester passed the earlier scripts with a giver of 0b2edc2 or 85565ec, and through resets and kills, and found what the script shows, in two runs of two.

## Cost

A hub on a new disk stays `restoring` until every spoke is back or retired, as does one of three depots while another is away. That includes any depot that a thief has made up and put in the view, which must be retired by name. `accept-loss` also ends the wait.
A depot whose sound fellows have no link to each other also waits for any address that it lists and that does not answer, which widens [C39](C39-dead-address-keeps-all-depots-restoring.md).
