# W24. A replaced depot takes the word of a fellow that was offline until they linked

Status: partly mended

Scripts: `replaced-depot-denies-what-a-depot-unknown-to-the-rest-holds unlisted`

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

**Two stale depots that are linked to each other** are not offline, so that was not enough. A depot that may have lost writes now takes nobody's word until *every* other depot is in reach (`Restoration.awaitedDepots`).

- Those are the depots that its folder or its trains name, and all that any depot in reach has met. Its own earlier report, which a fellow gives back, counts too. Retired and revoked ones do not.
- It applies only if the view of the fleet has an earlier run of this depot. One that is new has lost nothing, and so can still join while another is dead. It waits for the reports that it has been offered before it decides that.
- A run of 0.1.0 leaves no report, and a fellow's sighting of it is replaced as the next run links. So that fellow tells the next run of it, on each link (`UnreportedRuns`).
- A link that has died is reported for 5 s more. So in its first 5 s it counts only the depots that it is linked to itself.
- A depot that joined after it was last heard of has only copied the giver, and does not count as that one's sound fellow.

## What is left, and why

**A depot that none of those in reach has ever met.** It joined the lost depot while that was cut off from all the others. Take that run, and one in which it was never started. If only the newcomer dials, then after the wipe every disk in reach,
every setting and every message is the same in both. The second is a healthy fleet, which must become `current`, so the first does too. The same holds for a depot that has lost its disk before any of those in reach had heard of it, since it looks like one that is new.

That includes a lost run of 0.1.0 which no depot in reach has met since its own upgrade, as 0.1.0 keeps no sightings. If just one has, the sign is also lost should that one restart in the moment before its first message to the new run arrives. Saving it was not tried.

The lost depot could have refused the newcomer until some fellow knew its name. But that matters only in the runs in which it then loses its disk, and there it turns a write that is denied for a time into one that is gone.

If the lost depot *lists* the newcomer, the silent address is a sign, and it is heeded unless the giver has a sound fellow. Heeding it always was tried: the script's mode `listed` then passed, `unlisted` still failed, and so did `AwaitedDepotsTest.anAddressThatNeverAnswers…`.
It was not kept, since a mistyped address would then keep every replaced depot `restoring` for good, as it now does only a hub ([C39](C39-dead-address-keeps-all-depots-restoring.md)).

**Beside a depot of 0.1.0,** which passes on no reports, the new wait applies only while some address that the depot lists is silent. Without that exception 2 of 2,000 random fleets stayed `restoring`, each for a depot that was up and could not be seen.

**The wait for a fellow behind such a depot stays.** That release passes on only writes and memberships, and a fellow that dials it and has nothing new changes neither. So the sound depot hears the same whether that fellow is there and empty, or is away with writes.
Nor can the choice be left to the asker, since 0.1.0 takes any word that it is given. A depot of 0.1.0 that is itself linked to one in reach does now count as in reach.
Ending the wait in the first of those runs gives a wrong answer in the second, and the owner's rule is that a failing node may cost time but never a right answer. In a healed fleet it takes a fellow that once had a link of its own to the sound depot, and can make none now: one is a clone, or their peers have been changed.

**A train** still takes the word of any depot that has a sound fellow. See [W22](W22-wiped-depot-denies-what-only-an-absent-train-holds.md).

## Test

`RestoringTest.norADepotOfOneThatWasOfflineUntilItLinkedWithThisOne`, `evenIfThatKnowsOfTheOthersOnlyThroughTheHub` and `untilTheOneThatIsAwayIsRetired` failed on every seed without the mend. The tester's script passes, for the mesh and for the star.
Eight cases of `AwaitedDepotsTest` failed on every seed before a depot waited for all the others. The rest are for the opposite fault, and for a shortcut that failed.

## Attack

At first only the giver held the word back. A tester got the same wrong answer when the depot with the write had joined while the stale one was cut off, and when the stale one ran 85565ec. Hence the asker's rule.
`RestoringTest.orHasNeverHeardOfOneThatTheAskerLists` failed on every seed without it.

Random fleet 9553 then stayed `restoring` for good. Its founder's word was held back for a spoke in a tunnel, and meanwhile a clone made its disk seem old, so that no replica was sound.
A founder may now found the fleet again, until it restarts or meets a sound peer. `WaysOutTest.aFounderWhoseWordNobodyHasTaken…` failed on every seed before that.

Two more random fleets stayed `restoring`. In each the only sound depot was a clone, which waited for a fellow behind a depot of the oldest link version. Waiting only for listed peers beside that version let both pass, but was undone: a tester showed that an empty depot of 0.1.0 then brought the first wrong answer back.
So that wait stays until a direct link, a retirement or `accept-loss` ends it. It takes a clone, and is met by a few random fleets in 20,000. `WaysOutTest.aWaitForAFellowBehindADepotOfTheOldestVersion…` shows the wait and the command.
A founder that is cloned before anybody has taken its word, and is then restarted, still leaves no replica sound, and that takes `accept-loss` (random fleet 930018454 at 5b4c47cd, and 556572691628, one of 3,000, before dd672c32).
The status says so, and the owner's rules allow a fleet with no sound replica to wait. The simulator asks for more, since no disk was lost. Saving the leave to found again would mend it, but the owner's rule is that the flag is remembered only until the founding.
Fleets 930006493, 930014784 and 930018857 at 5b4c47cd each had one sound depot, and a wait that a link of the oldest version hid the end of. The first is the case of the clone. In the other two the awaited depot was itself of that version, and would now count as in reach.

The history check then failed D23 in two runs of eight: a hub that listed a dead address stayed `restoring` beside both its sound spokes. Letting the words of two depots stand in for a silent address mended that, but was undone: a tester got `current` and 404 from a hub beside two offline spokes, while a third had its write.
So the wait stays, as C39. `RestoringTest.aHubWaitsForAnAddressThatDoesNotAnswer…` fails with that shortcut.

A second tester passed the earlier scripts with a giver of 0b2edc2 or 85565ec, and through resets and kills, and got the wrong answer by starting a newcomer beside the stale depot, in two runs of two. That script now passes.

A third gave a retired depot's name to a train. A depot that was replaced later waited for that name for good. It now goes by the name's latest role (`AwaitedDepotsTest.andStaysOverIfItsNameIsGivenToATrain`, which failed on every seed before).
A fourth found that the retired depot's own fellows still waited for it, and said `offline`. They now go by the role too (`OfflineTest.aRetiredFellowStaysOver…`, likewise).

A fifth noticed that a wiped depot of 0.1.0 with one fellow in reach passed for new. In the simulator it then said `current` without its own write, which an absent depot held. That was mended: `AwaitedDepotsTest.orIfTheLostDiskRanTheOldestVersion` and the case after it failed on every seed before.

A tester attacked that with the real 0.1.0. The wiped depot gave only 503 until the absent holder was back: plainly, with the fellow killed twice before, with an empty run of 0.1.0 in between, and after a second wipe. Each ran once.

## Cost

A depot on a new or restored disk stays `restoring` until every other depot is back, retired or revoked. So does a new one that was restarted after its first link. Its trains stay `catching-up` meanwhile. The status names the missing depots, and `accept-loss` also ends the wait.
Version 6 of the links has `EarlierRun`.
A depot that a thief has made up must be retired by name, if the asker is a hub, or if the thief put it in the asker's own earlier report. So must a revoked one that only the lost disk had met.
A depot whose sound fellows have no link to each other also waits for any address that it lists and that does not answer, which widens [C39](C39-dead-address-keeps-all-depots-restoring.md).

## Since the roster

A wiped depot asks every depot in [the roster](../roster.md), and the waits and reports above are gone. What is left is a depot that joined beyond a partition which still lasts. Nothing in reach differs from a fleet in which it never joined.

**A listed address is waited for.** Release 0.3.0 did so, the first roster did not, and the script's mode `listed` then gave a wrong 404. A depot's roll call now stays open while it lists an address at which no disk of its name has found a member.
Each depot's entry names the addresses at which it has found one, so the address of a depot that is retired, or that answers through others, holds nobody up. The status names the address and the ways out.
`AwaitedDepotsTest.aListedDepotThatJoinedBeyondAPartitionIsWaitedFor` failed without that.

The cost is one numbered field in a roster entry, and a wait for a mistyped address ([C39](C39-dead-address-keeps-all-depots-restoring.md)). An entry of d8a37b6d names no addresses, so its successor waits for all that are silent.
What is left is a newcomer that the lost depot does not list, or that has taken over an address at which it had met another member.

## An attempt that was undone: absent trains of 0.3.0

A roll call asks a train of 0.3.0 only while it is linked, so a wiped depot can deny a write that an absent one holds. [This patch](../attempts/W24-absent-old-trains.patch) had a depot's call wait for such trains, and their depots answer for them. It mended the plain case on real processes, and brought three faults:

- A thief that linked once at version 6, under a made-up name, kept every later call open. That failed 10 of 2,000 plain seeds, such as 201737832959 on 689e44a3.
- A call never ended if the train had moved to a depot of an earlier build, and the advised retirement was refused.
- The wrong answer stayed if another replica had listed the train first, since `PreviousMembers.copy` never marks an existing stand-in.

We undid it, since depots that refuse reads without end were the commoner harm. A next attempt must bound which names count, and let an earlier depot's fleet view answer.

## Since 0.5.0

[An empty disk now hears from every depot](../asking-everybody.md) before it takes its name for new, and trains with neighbours ask each other. A member that only the lost disk knew is still not asked, which the script shows.
