# N8. A write that got 507 during a refill appears later

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

A train on Btrfs lost its store and one copy of its outbox, and mended that copy. Its disk then filled, and a PUT got 507. After a restart, the record was at the train and at its depot.

## Cause

The mended copy was an ordinary file, which Btrfs needs room to overwrite. So the frame reached the first copy, and the second found no room. The client was refused, but the frame stayed in the first copy, where the next start found it.

## Mend

A mended copy is made as a new segment is, with copy-on-write turned off.

That is not enough, because a file system's snapshot brings copy-on-write back. So `MirroredFile.append` erases the frame before it reports a full disk. If there is no room even for that, the frame counts as saved, and the outbox takes nothing more until it has mended the other copy.

## Test

`OutboxTest.aParcelThatIsRefusedBetweenItsTwoCopiesNeverComesBack` and `aParcelThatCanBeNeitherFinishedNorErasedIsSavedAndItsOtherCopyIsMended` failed without the mend. The tester's case passes on real processes and a real Btrfs, and is the only check of the mended copy's flag.

## Cost

In the last case, one commit is on the disk only once until there is room.
