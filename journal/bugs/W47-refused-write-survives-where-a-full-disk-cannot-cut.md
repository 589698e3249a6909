# W47. A write that was refused with 507 survives, where a full disk cannot shorten a file

Status: mended

Found by: a tester, by reading. It was then shown on the tests' own disk only: a full Btrfs with a snapshot still shortened every file that we tried.

## How it showed

A commit fitted the disk, but the zeros after it did not, or the copy of its last sector. The client got 507, and after a restart its write was there.

## Cause

A commit that finds the disk full is cut off again. If that found the disk full too, the failure passed for the commit's own, and the commit stayed whole in the file.

## Mend

If the cut fails, the commit is read back (`CommitFile`). A whole one is synced and confirmed, since a start would find it, and any other is refused. Either way nothing more is added until the sector has been copied and the tail cut.

## Test

`SectorCopyTest.aCommitThatAFullDiskCannotCutOff…` tries 143 amounts of room, and failed without the mend.

## Attack

In 36 trials with failing writes and truncations, which were injected and not a real Btrfs's, every write that got 200 survived and none that got 507.

## Cost

None.
