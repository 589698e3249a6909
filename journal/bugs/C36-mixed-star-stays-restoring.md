# C36. A half-upgraded star of depots can stay `restoring`, though a train is sound

Status: mended

Scripts: `mixed-star-stays-restoring`

## How it showed

In 2 of 4,000 fresh random fleets at a18a1d8 (770000916 and 770002111; the other 3,998 from 770000000 on were clean). A minute after healing all replicas held the same writes, but all five depots said `restoring`,
and waited for a sound replica. One train was not restoring. Their status named `accept-loss` as the way out.

## Cause

A restoring depot takes a train's word only once every depot that the train knows of is in reach, and it learns that from the depots' reports. Version 2 passes on no reports, so a spoke could never count the other spokes.
The simulator's hub is this release speaking version 2. One that really runs 0.1.0 would, by its source, found the fleet again by itself.

## Mend

Where a depot in reach is linked by version 2, a restoring depot no longer waits for depots that it knows of only from a train. It still waits for its own peers and fellows, and until every depot that can be reached is restoring.
No message of version 2 could tell it more, and that release waits for less.

## Test

`RestoringTest.spokesOnNewDisksTakeATrainsWordThoughTheirHubSpeaksTheOldestVersion` failed on all its seeds before the mend. The script's seeds replay only at 85565ec.

## Attack

With a hub that really runs 0.1.0, all three depots lost their disks, and all were current again. With a sound spoke out of reach, the others said `current` and 404 for its write, as they do at 85565ec, since such a hub founds the fleet again by itself. A hub of this release that speaks version 2, which is the mend's own case, was only read.

## Cost

In a fleet with a depot of version 2, depots that have all lost their disks can end restoring on a train's word while a sound spoke is out of reach.
