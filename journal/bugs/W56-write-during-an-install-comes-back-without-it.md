# W56. A write that was made as a snapshot was installed comes back without that snapshot

Status: mended

Found by: the developer of the links, in one of 75 random fleets whose trains had been made to lose their stores.

Scripts: none

## How it showed

A train installed a snapshot, and lost its store 60 ms later. At its start it took one of its own writes back from the log that it had set aside, and showed it without the snapshot's writes, which that one had seen.
It could then have sent a peer a delete ahead of the value that this removes.

## Cause

An install merges the snapshot into the store, and then raises the log. Local writes go on meanwhile, so one could see the snapshot and be logged before the segment's head that names it. Only the log's order says what a salvaged write must wait for.

## Mend

During an install, a commit that finds the store ahead of the log first raises the log itself (`LogWriter.appendAfterAllThatIsShown`). A start after a crash at that point has always done the same.

## Test

`StoreReplacementTest.aWriteMadeAsASnapshotWasInstalled…` failed in every seed without the mend. It was not shown with real processes.

## Attack

Eight installs under five writers, with kills, lost stores and a raise that met a full or failing disk, left all 571,269 confirmed writes on all three replicas. The attacker could not show the bug itself on the old build.

## Cost

Such a write waits for one more segment to be begun, and gets 507 after 10 s if the disk has no room for that.
