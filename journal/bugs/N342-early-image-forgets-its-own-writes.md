# N342. A replica on an image from before it joined stops waiting for its own writes

Status: mended

## How it showed

A model found it with `simulate --wider`, among the copies of disks amid revocations. A replica is rolled back to an image that was taken before it first caught up. A peer shows that it lacks writes of its own, and that peer then leaves or restarts. The replica catches up with a depot that lacks those writes, and says `current` without them. The revocations played no part.

## Cause

A target for own writes lapses early: a depot's when its run ends, and a train's with any later edition of its entry in the roster. That is safe only because a roll call takes over. A level disk opens the call as soon as a peer names such writes. A disk that is still joining waits for the roster, because its name may have been retired. But this image has the id of the disk that went on, so the roster showed no other disk, and no call was opened.

## Mend

`StateMemory` keeps these targets for as long as the disk is joining. If there are any when it becomes level, `Joining` opens a roll call, unless the name has been retired.

## Test

Both cases of `EarlyImageTest` fail without the fix. It was not tried on real processes.

## Cost

Such a replica now waits for its contacts, as any other old disk does.
