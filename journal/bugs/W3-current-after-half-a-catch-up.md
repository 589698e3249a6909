# W3. `current` after half a catch-up

Status: mended

Found by: the search for bugs at the start of the round. The full Btrfs by an attacker of its mend, and a memo that fails with an IO error by its author, in review.

Regression scripts: `full-btrfs-with-no-marks-forgets-a-backlog`, `full-btrfs-with-no-marks-forgets-a-backlog late`

The scripts for the parts that are mended are not kept in the project: `current-after-half-a-catch-up`, `full-btrfs-forgets-a-backlog`.

## How it showed

`current` after half a catch-up. `current-after-half-a-catch-up`
Two depots and a train say `current` and 404 with 4,001 of 8,002 records, once the source's link breaks. Targets live in the session's `CatchUpDeadlines`. Rule 5.

## Cause

What a peer had announced was kept in its session, and went with the link.

## Mend

A depot's map at the handshake, and any later one that fell due while it was heard, is saved in [the account of gaps](../known-gaps.md). A late train is told what a position stood for. A depot goes on announcing such a backlog, and whoever shares that lag for 2 s saves it too. A claim at second hand outlasts its teller's next handshake, until a heartbeat says that the lag is over. A map goes ahead of each burst of writes, since those behind it may never arrive.
A new claim is on the commit lane before its backlog's first block. On a full disk it goes into room that was set aside (`MemoRoom`); `BacklogTest.norDoesATrainForgetOne…` failed without that.

A full Btrfs refuses even to overwrite, so the room was of no use there. Each run now makes it anew, and asks Btrfs not to copy it on write (`Disk.reserve`). With that the script's first form passes, and so does `DiskFaultsIT.theRoomForTheMemo…`, which failed without.
An attacker showed that a start in a tunnel saved nothing, and so kept a room that an earlier snapshot shared. Every start now saves the memo once (`BacklogTest.theRoomForThatIsMadeAnew…` failed without).
In a trial on images of 256 MB, such a file could be overwritten with the data full, with the metadata full too, with both mixed, and under forced compression.

Some file systems copy the room all the same: a Btrfs of which a snapshot has been taken since the replica last started with room, or one that has no such flag, like ZFS, which was not tried.
With a snapshot and both data and metadata full, overwriting and renaming were refused, and only deleting a file still worked. So the replica keeps two empty files for each depot that it knows of, and deletes one to say "this one has a backlog" (`BacklogMarks`).
Such a claim names no write. After a restart it lasts until that depot is heard or retired, or a linked depot has met it and is owed nothing. `full-btrfs-forgets-a-backlog` passes now.

A depot that is first met while such a disk is full has no files. Its name is spelt instead, by deleting 12 of 24 spare ones (`NameCode`), and the claim goes to the first depot heard of whose name fits. Two names in 2.7 million fit alike.
Two that are spelt over each other fit no name, so that wait takes an operator, and is never ended by the wrong depot.
A memo that fails with an IO error goes into the room too, or else leaves marks. Marks alone were tried first, and left random fleet 556572691380 waiting, at a depot too old to let a train off.

A mark lapses with the certificate that the memo has for that depot, unless the depot had shown another. One more spare file says so. An [earlier retirement](W45-old-retirement-lets-a-train-off-a-depot-that-is-back.md) of the name does not end it.

Going back to an earlier release drops the account with the rest of `memo`'s end, and a tester showed `current` and 404 after the return. Since the mend of [W28](W28-crash-and-revocation-bring-back-a-deleted-record.md) a start under that release was enough.
So the depots' claims are also kept in `owed-backlogs` (`BacklogCopy`), which counts only beside a `memo` that has no account. It is changed before each `memo`, so that a claim which was let off is gone from it first.
If it cannot be written and names such a claim, it is deleted. Its failure fails nothing else, and a damaged one counts as none.

## What is left, and why

**A disk that can be told nothing.** It has hung or turned read-only, or it copies on write and has been full since before this release first ran, so that there is no file to delete. No fix is possible.
Take a run in which the replica hears of a backlog and restarts, and one in which it restarts without having linked. Its disk is the same, and so is all that it hears from the next depot, which knows of no backlog in either.
The second must become `current`, or every restart would have to wait for every depot, against the rule that one dead depot leaves the others `current`. So the first does too.

**An earlier release** says `current` without the backlog while it runs, and saves none that it hears of itself. No change to this release can alter that.
Nor can `owed-backlogs` be made on a full disk. If the disk stays full until the replica is stopped, and an earlier release then finds room to replace `memo`, that backlog is forgotten, as the script's mode `full` shows.
Reading it from `memo-room` might mend that. It was not tried, for lack of time to show that an old half could not bring back a claim that had ended.
Only depots' backlogs are kept, and not the rest of the account. The runbook says to go back only while the replica waits for nothing.

Two lines of [limits.md](../../docs/limits.md) read like more of the same. Neither is a backlog by the owner's rule, which is what a depot *held* as it linked, or what fell overdue while it was heard.

- **Writes whose map was still queued when the link ended** were never announced, and so never fell due. The replica has received the same bytes as if the depot had made no more writes, and had died. That must leave it `current` once it has the rest.
- **What a train's depot was itself waiting for** was not held by that depot. The rule asks nothing of the train then, and the one write that it remembers is more than is asked. At its next depot it is as `current` as any other train there.

## Test

Three cases of `BacklogTest` failed on the code before the mend. The four for relayed backlogs, a mesh and a power cut follow an attacker's cases, which failed on the first mend. `WaysOutTest` and `BacklogTest.aDepotThatDiesUnderLoad…` test the opposite fault. `StateAudit` holds every random run to it. The script passes in its modes `island` and `train`.
`norWhenThatOneIsBackForAMoment` and `aBacklogOfOneLargeWriteOutlivesItsLinkToo` failed before the last two of those were added, and `evenWhatFellDueInTheLastSecond…` failed on half its seeds while a late train was sent only every other map.

`BacklogTest.norIfNotEvenTheRoom…` and the two after it failed with the marks taken out. They also show the ways out, for a train and for a depot.
Seven cases of `BacklogMarksTest` failed on every seed before names were spelt, and revocations and IO errors heeded. The script passes with `--control`, which is the case of a new depot on a real Btrfs.
The first two cases of `GoingBackTest` failed on every seed with `owed-backlogs` never written. The rest are of the opposite fault: a retirement meanwhile, a loss accepted on a full disk, and damage.
`going-back-and-forth-forgets-a-backlog` passes, with `idle` against the real 0.1.0 and with `write` against 0b2edc2.

## Attack

A backlog was forgotten one depot further on: once the depot in between was stopped, or its train failed over, real processes said `current` and 404 with 4,001 of 8,002 records. The simulator also showed a false `current` of 15 ms in a mesh of five, a claim that a power cut lost on a slow disk, and a train let off too early; all four were mended and rechecked. The first mend let two depots wait for each other after the holder was retired, which was mended and rechecked in the simulator too. Still open, and in the limits: a train that was cut short stays `catching-up` at a depot of version 3, even after the holder has come back empty.
Later attacks showed that a link which came back for a second wiped out a relayed claim (`relayed-backlog-is-forgotten-at-a-relink`), and that nothing named a backlog behind one large block (`backlog-behind-one-large-block-is-forgotten`). Both were mended.

A later attack: Over 40 random fleets of three to six depots had a stalled backlog, with kills, pauses and broken links. A relayed backlog was forgotten when its link came back for under 2 s, and a backlog behind one large block was never named; both gave `current` and 404, and were mended and rechecked. A depot that died under load, in four ways, left the others `current`. On a disk that was kept full, a train and a depot remembered a backlog across a kill and a stop; an upgraded folder had no room for that yet, which was mended and rechecked.

An attack on the room: It held through an upgrade from 85565ec, a restart on the full disk, and forced compression. A snapshot from before a start in a tunnel defeated it, which was mended and rechecked. A Btrfs with a snapshot that was already full at the start still forgot, which the marks mend. A tester saw by reading that a revocation did not end one, which is mended. Nobody else has attacked the marks yet.

A tester tried the spare marks with a full disk across three restarts, I/O errors in saving the `memo`, a retired name and a real Btrfs. They held. If a mark spells a name that is already retired, only retiring `unknown-depot-…` at the train's own depot ends the wait.

A last tester attacked `owed-backlogs` in seven cases of going back to 0b2edc2 or 0.1.0, with retirements, a replaced holder, EIO on the file and `accept-loss` on a full disk. All held. Revocation under an earlier release, restores and a garbled file were not tried.

## Cost

A depot that dies while it sends a backlog that nobody else has keeps its taker, and those behind that, `catching-up` until it is back or retired. Two small saves of `memo` for a link that brings a backlog, and up to two a second on a train whose depot is behind. A map each second to a late train, one every 2 s to any peer that is sent over 32 KB a second, and one before each message of over 256 KB. Protocol version 4, and more fields at the end of `memo`.
A save that changes the claims of depots also replaces or deletes `owed-backlogs`. On a disk that refuses even to delete it, a claim that had ended can return after an earlier release, and must be ended again.
Two empty files for each depot, and 26 more. A replica that restarts with a mark waits for that depot even if its writes have come by another way, and a depot that does so holds up its fellows.
If it had met two new depots meanwhile, that takes `accept-loss`. A mark outlasts the revocation of a depot whose certificate the memo does not have, and then the name must be retired. It never keeps a replica from answering.

## Since the roster

A backlog is now [a target](../roster.md), saved in room that is reserved for the metadata. The marks that were made by deleting files are gone, so a full ZFS, or a full Btrfs with a snapshot, is again among the disks that can record nothing. Such a disk cannot be told from one that never linked.

## Attempt to refute

Another model [reviewed the argument](../checks/refutations.md#w3) that the rest cannot be prevented. It found a design, which is now built as [the record of links](../record-of-links.md), and which ends the part that the sections above call impossible.
