# W28. A crash and a routine revocation bring back a deleted record

Status: mended

Found by: the tester of the operator's tools, and the tester of the core.

## How it showed

A train in a tunnel handed writes to its neighbour, and was killed within 5 s. The neighbour delivered them, and they were deleted or replaced. Some other certificate was revoked, and the train stayed off for longer than `--reclaim-after`.
When it came back it wrote them all again, so 20 of 20 deleted records returned to every replica. It took no thief and no old disk. A train that uploaded while it was restoring did the same.
The tester of the operator's tools and the tester of the core each found it.

## Cause

The mend of [S1](S1-forged-snapshot-erases-unsent-writes.md). A writer [writes again](../disputed-tags.md) what a peer claims to hold, if it knows that it never handed that out and somebody has been revoked.
It saved what it had handed out whenever it was not in contact with a depot, and the next start took that for the whole account. But writes still leave then: to neighbours, over a silent link, or while it is restoring. Those were saved only every 5 s.

## Mend

The account now says whether any link was up (`LastContact.hadLinks`). If one was, the next start takes every write in the log to have been handed out.
That is saved as soon as a link comes up, and so is a change to an account that has no links, such as a backup makes.

No stream starts until that save is on the disk (`HandedOutWrites.mayHandOut`).

Streams go on all the same if the save fails, or hangs for 30 s, since a failing disk must not keep the only copies from leaving. A crash before any later save then left the false account.
So the account now counts only beside an empty file, `memo-seal`, which is deleted when such a save fails, before any stream starts. That needs no room, and no write to any file.

An earlier release knows nothing of the account, and kept the `memo` until something in it changed. So each `memo` now names a contact at no address. Every release drops that as it starts, and saves a `memo` of its own, with no account.

## What is left, and why

A disk that takes no change at all, because it has hung or turned read-only, and that is later used again. No fix is possible. Take a train with unsent writes in a tunnel, and two runs:

1. Its disk hangs. It hands the writes to a neighbour, and crashes. The neighbour delivers them in a snapshot, they are deleted and reclaimed, and the neighbour is scrapped and revoked.
2. It crashes where in the first its disk hung. The neighbour is stolen, forges a snapshot with those tags, and is revoked. The same records are deleted and reclaimed.

When the train is back, its disk is the same in both, and so is all that any depot holds or was ever sent. Writing again is wrong in the first, and not doing so loses the writes in the second. Of the two, the loss is the worse.
The first run can be ruled out only by sending nothing from such a disk, and then the only copies die with it, against the rule that whatever is still readable reaches the fleet.

If the train uploaded straight to a depot, as in the script, and returns to that depot, the case could be narrowed. **That was designed, and not tried.** The depot would have to keep, for ever, a hash of the last write that each writer brought on its own link.
Its tick alone will not do: a machine that was reverted with its memory has other writes under those tags ([L17](L17-reverted-machine-reuses-tags.md)), which would then be lost. Nor may other depots be told, since a thief could forge that.
It takes a new file and a change to how every upload is logged, where a mistake loses writes, for a case that needs a dead disk, a crash, a revocation and a long absence together.

An earlier release whose disk is full cannot replace the `memo` either, and knows nothing of the seal. No change to this release can make it leave a sign.

## Test

The first four cases of `HandedOutWritesTest` failed on every seed without their parts of the mend. Both testers' scripts pass, also with a backup in place of the neighbour.

## Attack

At first streams did not wait for the save. The tester of the core killed a train just as it had uploaded, while large batches kept the save queued, and 20 of 20 deleted records came back. That was mended, and in six tries that script no longer got an upload ahead of the save. A `memo` that cannot be written did the same, until the seal was added. That script now passes.

A later tester found nothing with a clean stop, a second crash or an upgrade. Uploads began within 0.6 s from a full disk or one that refused the `memo`, and after 31 s from a frozen one.

Another saw by reading that the account might outlast a return to 0.1.0, and it did. A train went back with unsent orders, uploaded them, and was killed before it had saved the acknowledgement. It came back upgraded after a revocation, and 20 of 20 deleted orders returned, with no disk fault.
With the contact at no address that script passed twice, against the real 0.1.0. The suite has no earlier release to run, so `ReplicaMetadataTest` holds only the bytes which that relies on.

A tester reran that script, and saw 0.1.0 start and read with the new `memo` on a full disk. The one side effect that it found is under Cost.

## Cost

An earlier release now forgets the account of gaps as it starts, and not at its first write ([W3](W3-current-after-half-a-catch-up.md)). The backlogs in it are therefore kept in a file of their own too.
One more empty file. An account that an earlier build saved has no seal, and is taken to have had links. Three more bytes in `memo`, which is saved once more when the last link ends and when the first comes up. An upload after a tunnel waits for that fsync. A train that crashes while any link is up no longer defends its writes against a forged snapshot whose claim stops short of its last tick.

## With forks

The sections above describe release 0.3.0. A writer no longer keeps that account, and a revocation never makes it write anything again ([forks](../forks.md)).
The last script, without its lines about the seal, passed on real processes and was removed. `HandedOutWritesTest` holds the cases.
