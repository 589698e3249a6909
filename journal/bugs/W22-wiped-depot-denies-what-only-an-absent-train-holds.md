# W22. A replica that has lost its disk denies writes that only trains out of reach hold

Status: mended, but for a contact that nobody in reach has recorded, which W24 keeps open

Scripts: none. `RollCallTest` holds it, and `RollCallAudit` in every simulated run.

Found by: the author of the history check, and for a damaged log the tester of the core.

## How it showed

In [the history check](../checks/2027-01-05.md), seeds 406 and 512 (B19, B20). A depot with a restored or empty disk caught up from a sound fellow, and said `current` without writes that it had once held.
It was `restoring` again once a train showed it writes of its own.

In [seed 657](../checks/2027-01-05-second.md) the train was in reach: it had been linked for 3 s to the depot whose word was taken, and was still uploading. The author of that check found all three.

The tester of the core spoilt 64 bytes in the log of a train that had confirmed its neighbour's writes. It took its depot's word, and denied 11 of those 20, though its damaged log named them all.

## Cause

Where the train is away, nothing that the replica can reach knows of those writes. All that it sees is the same as if they had never been made.
Where it was in reach, the depot held its word back only for the asker's *own* writes.

## Mend

**For trains out of reach** none is possible while the word of one sound depot ends restoring. The only other way is to wait for every train that it might have served, and so for any length of time, giving 503 meanwhile.
The proof: take two runs that differ only in whether the depot, while cut off from its fellows, saved a write that a train then took away. After the wipe every replica in reach has the same disk and hears the same in both. A fellow could tell it which trains it used to serve, but not which took anything, and one of 39 is always parked.
A depot that waited for that train would give 503 for weeks with every link up, against promise 3. The only other way is to send a train nothing that no fellow has, and the owner's rule is that writes still flow both ways at a depot that is cut off.

**Trains in reach are now waited for.** A depot tells each restoring peer, depot or train, while any of its trains has yet to deliver what it has announced (`AwaitedUploads`). The asker does not leave `restoring` while any linked depot says so.

- Whatever the asker once held, a train had before the asker linked. So each train is waited for only until it has once delivered what it announced then or since, and neither load nor trains that keep arriving can prolong the wait.
- The news is a lag that names no write and has no hop left. So it needs no new message, is not saved, and reaches no other depot. The lag for the asker's own writes, which did spread, is gone.
- A train counts for 2.5 s after its link ends, in case that was only reset. For the same reason a depot waits 2.5 s after the first word that it could take, so that its own trains and its other fellows have time to dial. It does not if it holds no write at all, or was given `--new-fleet`.
- A train with neighbours waits those 2.5 s too, and then for what each neighbour held as their link came up.

**So are trains at depots further off.** A depot's report now marks each train that has yet to deliver what it held as it linked, or that has neighbours and is 2.5 s late. The giver holds an asker back for those that were so marked as it asked, or as their depot came into reach (`DistantUploads`),
and then for 6 s a link, by when their writes have come or some depot on the way says that it is behind. A train that no depot had seen before this link, and that has never written, is new, and is spared this.

The asking counts from when the giver has caught up, if it is behind a depot then, since the mark queues behind that backlog. It moves on so at most four times. For a depot it counts afresh as each of the others returns.
A depot that is back within 5 s has not returned, but only had a link reset (`Reach`). The uploads that were awaited there still are, and no later one is added. What it was taken to have reported in the 5 s before the break does not count, since the link may have been silent.
A follower whose upload to its parent is late sends its own depot its map each second, since that depot cannot see the stream. So it does while a train above it says that its own is late.

**A train that lists no depot asks for itself.** It draws a number, its *asking*, which its neighbours pass on to a depot (`AskingRelay`). The depot judges that as it would a train that had lost its disk, and sends the number back while it awaits no upload for it.
The train's seconds of keeping up with its parent count only from then. So an asking that is late only prolongs the wait, and the engine is not held up.

**A train that has announced writes to the asker itself is waited for after it has left.** That is a saved claim, as a depot's backlog is, and lapses in the same ways. A new depot is spared it.
Trains that first link more than 2.5 s after a depot's word was had, with no depot awaited, are waited for only while they stay, or the wait might never end.

**A train with a damaged log** waits for all the writes that this names, as a depot does, and not only for its own.

## What is left, and why

**A train that announced its writes only to another depot, and then left,** as the second script shows. Having that depot go on waiting for it was tried. The script then passed, but in `AwaitedUploadsTest.aTrainThatLeavesIsNotWaitedFor` the depot stayed `restoring` on every seed.
It was not kept. That depot cannot tell which askers ever held those writes, and of 2,400 trains some are always in a tunnel or parked with an upload unfinished. So it comes to the same as waiting for every train.

So does a train that links somewhere only after the asking, or that has no link of its own to any depot, nor has any train that holds those writes. Some train is always arriving, so a replica that began again for each might never be done.

**Beside a replica of link version 5 or earlier,** on the way from a train that lists no depot, no answer can come and none is awaited. That replica cannot pass an asking on, and the only other way is for such a train to stay `restoring` until all of them are upgraded.
The unreleased builds of version 5 had a weaker signal, which is gone. So in a mix with one of those, be it the coach, its engine or the depot, a wiped coach denied its own write, where either build alone waits.

**A depot that keeps dropping out for over 5 s,** while trains keep arriving, holds a new or replaced depot up until it has stayed for as long as one wait takes. The third script shows it. That costs only time, and ends once the link is steady.
Asking afresh only for a depot that had run before was tried, and gave a wrong answer (see below). Having the asker say that it is new was not tried, and would not help a replaced one.

**Writes that wait in a damaged train's `salvage/`,** while it takes a snapshot, are in none of its maps, and so are not waited for unless it is sending them from there. The fourth script shows it. It takes damage at the only holder as well as the lost disk.
Having such a train say so, and count as uploading until it has taken them back, was tried. The script passed, and so did 300 random fleets. But a train with destroyed writes is done with its salvage only once it has a depot's word, which is held back for the uploads of the others.
So two such trains waited for each other, and kept even a new train `restoring` (`AwaitedUploadsTest.twoTrainsWithDestroyedWritesHoldNobodyUp` failed on every seed). It was not kept. Counting such a train only while its snapshot is arriving was not tried. It would leave a gap before the upload.

**News that is held up without showing.** A link between depots counts as behind after 4.5 s, and an upload is admitted for 2.5 s. By reading, a queue between the two can hide an upload that began just before the asking, and so can a giver that falls behind a fifth time. No run has shown either, and no mend was tried.

**A train on a new disk** also denies writes that only a depot out of reach holds, if its own depot has a sound fellow. That is the owner's rule for a depot's word. A train cannot know whether it is new,
so the only other way is for one dead depot to keep every new train `restoring`.

## Test

The first script shows the train that is away, and passes with `--control`.
Six of the first seven cases of `AwaitedUploadsTest` failed on every seed without the mend. The seventh is for the opposite fault. `RestoringTest.aDepotGivesNoWordWhileItsTrainIsBringingTheAskersOwnWrites` still passes.
`RelayedWordTest.anEngineOnANewDiskWaitsForItsCoachesWrites` failed on every seed before neighbours were waited for.
Five more cases of `AwaitedUploadsTest` failed on every seed before distant uploads, trains that leave and damaged logs were heeded. The testers' scripts for the last two pass.
With real processes, a script had a train upload 2 MB at 1 Mbit/s. A depot with one fellow, a depot with two, and a new train each said `current` and 404 before the mend, and none did after it.

## Attack

At first only neighbours that streamed were waited for. A tester wiped a train whose neighbour had no radio. The depot's snapshot left that neighbour below the train's cutoff, so they never streamed, and the train denied a write that it had confirmed.
That was mended: `AwaitedUploadsTest.aTrainWaitsForANeighbourThatCanDeliverOnlyThroughADepot` failed on every seed before.

The first tester also saw a wiped train wait rightly as a follower and when it ran 85565ec, though not 0b2edc2. A ring of four neighbours under load, three of them wiped at once, restored in 2.6 s.
A second found that one reset of a neighbour's link ended the wait for good. A replica's own trains and neighbours now count for 2.5 s after their links end, as its depots' trains did. `RelayedWordTest.thoughTheirLinkIsReset…` and `AwaitedUploadsTest.andWaitsForThemThroughResets` failed on every seed before that, and the tester's script passes. A train that takes longer to come back to another depot, as after a slow restart, counts as out of reach.
A third could not end the wait with 19 resets at a wiped train, or six at a wiped depot.

A fourth got `current` and 404 in three ways from the later mends. An upload was at a depot that came into reach 6 s after the asker. A neighbour took the writes over a link that was up already, and its heartbeats queued behind them.
And a train came and left while the asker was still waiting for a depot. All were mended, with four cases of `AwaitedUploadsTest` that failed before, one of them on only one seed of three.
A train that never keeps up is waited for at a distant depot only until it has delivered what it held then (`butNotForEverIfThatLinkNeverKeepsUp`).

A fifth got the same answer in four more ways. The holder was a follower, or began to upload while the asker waited for a depot, or the news of it queued behind a backlog. And a restart made a wiped train that had never written pass for new.
All were mended, with five cases of `AwaitedUploadsTest` that failed on every seed before, and the scripts pass.
A sixth wiped a train that lists no depot, and put such a train between a follower and its fetcher. Both were mended (`RelayedWordTest.aCoachWaits…` and `aWipedTrainWaits…` failed before), and the scripts pass. A wiped train also passed for new at a depot that was cut off from those which knew it. That is now asked again as each comes into reach, and no train has the word in the first second after that isolation, before the reports are in (`AwaitedUploadsTest.norThatItsDepot…`). Those three mends have not been attacked.
The same tester kept a *new* depot `restoring` with a fellow whose link flapped, since it too asked afresh each time. So was a replaced one.
Letting only a depot with an earlier report ask afresh ended the first wait, and **was undone**: a run of 0.1.0 leaves no report, so a depot that replaced one denied a write that it had confirmed (`replaced-depot-of-an-older-release-does-not-ask-afresh`, which passes again). `AwaitedUploadsTest.evenIfTheLostDiskRanTheOldestVersion` fails on every seed with that put back.

Another tester attacked that undoing. A wiped depot whose earlier run was 0.1.0 or 0b2edc2 gave only 503 while the holder uploaded at a distant depot, also if it was itself restarted, if the giver was, or if the awaited depot flapped four times. So did one of this release when the holder's depot was restarted.
In all six runs it showed the write 10 to 11 s after the link was uncapped. That was before the mends below.

A seventh found that a wiped train which lists no depot still denied its own write while the holder uploaded: if its engine had never written and the holder was at another depot, if another coach was restoring already, or if the engine's own upload was slow.
The engine's heartbeats only signalled that somebody below was restoring, so the depot judged the engine, and the coach took silence for an answer. The asking replaced that signal. `RelayedWordTest.orAtAnotherDepot…` and the three after it failed on every seed before, and the script passes in those three modes.

Its developer then settled the flapping link, and two leads from the testers' reading. Each has a case of `AwaitedUploadsTest` that failed before.

- A link that was reset every few seconds restarted the wait each time (`norAFellowWhoseLinkKeepsBeingReset`, and `evenIfThatIsWhereTheTrainsArrive` on two seeds of three). Both scripts with breaks of 1 s pass.
  `butAnUploadIsWaitedForThroughResets…` and `orWhileTheLinkThatThenBrokeWasSilent` are for the opposite fault, and each fails with its part of `Reach` taken out.
- A giver that fell behind every few seconds kept a wiped train `restoring` without end (`orEachResetLeavesTheAskersDepotBehind`). Hence the limit of four.
- A run that had finished restoring at another depot, and had to restore again within ten minutes, was judged by its first asking (`aRunThatFinishedRestoringElsewhere…`). It is now forgotten whenever it is seen not to be restoring. One that is never seen so still is, like an asker whose link was down that long.

A tester found that the mend for resets had opened a hole. A depot's whole network was silent for 7 s, and its first report afterwards had the holder as long gone, so that was dropped, and not admitted again: `current` and 404.
An awaited train is now kept until its depot has been back for 2.5 s. `anUploadIsWaitedForThroughAShortOutage…` failed on every seed before, and the script's mode `silent` passes. In its mode `reset` the holder is away for over 5 s while its depot is in reach, and is the train that leaves.
That tester found this to hold, also for a wiped depot at four timings. But a wiped train that asked *during* a reset was held for no time, though its depot knew of the upload. Such an upload now counts as one link away (`alsoByATrainThatAsks…` failed before on two seeds of three, and the script passes). Nobody has attacked that.

The tester of the core found that the mend of [W46](W46-new-write-overtakes-its-writers-earlier-ones.md) had opened a hole. A damaged train uploads straight from `salvage/`, and its maps name none of that, so it counted as having delivered, and a wiped neighbour denied its own write.
A train now counts as uploading while it does that, and one that is restoring also until its first verdict, for at most 10 s. `SendingFromSalvageTest.aTrainThatIsRestoringWaitsForThem` and the case after it failed on every seed before, and the script passes. The third is for a depot that is itself the receiver, and was not seen to fail.

The same tester's other runs held, once each. A wiped train waited through a pause, a black hole and a reset of the far depot. A wiped coach gave only 503: behind a second coach, with a thin link to its engine, with its depot or engine killed, with its engine changing depot, and with the holder's link reset every 5 s.
An upload from salvage was awaited at a far depot and through resets. The limit of four postponements was only read. With only two depots, whose link was reset for 1 s in every 8, a coach was still `restoring` after 60 s, as it was before these mends. No mend of that was tried.

One more tester wiped a writer while its holder uploaded 1.5 MB from `salvage/` at 0.4 Mbit/s. It gave only 503 and then 200: with the holder at a distant depot (43 s), with a reset every 5 s (39 s), and with both (45 s). No endless wait was found. What that tester only read is among [the leads](../suspicions.md#not-settled-yet).

A last tester attacked the wait during a reset. With the holder's depot killed, restoring took 11 s where it had taken 2.5. With a link that was down for 3 s of every 5, it took 77 s, and never gave 404.

## Cost

A depot, or a train with neighbours, takes 2.5 s longer to restore. A new or restored replica waits for the slowest upload at any depot that it is linked to, however thin that link is, or if that depot's disk is full.
A depot, or a train that has lost its disk, also waits for the uploads under way at every other depot in reach, and then 6 s for each link to the furthest of those.
A train, new or not, waits for the writes that a neighbour has announced, even after that has left, and a replaced depot for those of its own trains. Retiring that train ends the wait.
A new train that is restarted while it restores waits as a wiped one does. A late follower sends its depot a map each second, and that depot says `catching-up` meanwhile, as it does for any other late train.
A train that lists no depot waits for uploads even if it is new. Version 6 of the links has two messages for that.
A stolen train that announces writes and never sends them can keep those replicas `restoring` until it is revoked. The status names the depot, and `accept-loss` ends the wait. A depot of an earlier release waits for no train, and marks none in its report.

## Since the roster

A wiped replica [asks its contacts](../roster.md), in reach or not. This file's four scripts passed, and were deleted. Two neighbours that first meet in a tunnel are still unrecorded until one of them reaches a depot.
