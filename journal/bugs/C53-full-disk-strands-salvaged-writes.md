# C53. Intact unsent writes wait in `salvage/` while the disk is full

Status: mended

Found by: the tester of the core.

Scripts: none

## How it showed

A train had filled its disk with 83,000 unsent writes, most of which its store had had no room to flush. A segment's head then went bad. None of the writes was destroyed, but none reached the depot, and the status called them lost.

## Cause

Only the new log's writes can be sent. A segment that was set aside is deleted to make room for its copy only if the store has its writes, since they would otherwise be only in memory for a moment.

## Mend

They are sent straight from `salvage/`, as in [W46](W46-new-write-overtakes-its-writers-earlier-ones.md), which takes no room but for an empty file.
A peer of an earlier release, or one that lacks what they followed, cannot take them so. The status and the runbook still say to make room.

## Test

`SendingFromSalvageTest.theyNeedNoRoomOnTheDisk` fails without the mend. The script, `full-disk-strands-salvaged-writes`, passes.

## Attack

A tester killed the train when the depot had half of 87,000 writes, and all arrived. The train itself stayed `restoring` until its disk was made larger. That was before `sent` named the writes. A disk with no free inodes was not tried: by reading, nothing is then sent from `salvage/`.

Another tester attacked the present form. A train that is restarted after it has sent them keeps its set-aside log, and stays `restoring` until room is made, though the depot has every write. That is open, under [W46](W46-new-write-overtakes-its-writers-earlier-ones.md#two-faults-whose-mends-lost-writes).

## Cost

As for W46.
