# N463. Two full depots stall half way to converging

Status: partly mended

Scripts: `full-depots-stall-half-way`

Found by: a model that tested the mend of [N110](N110-full-depots-never-converge.md) at d3559f2c, on real processes.

## How it showed

The clients of two parted depots filled both 200 MB disks, and one depot had a train. All the records together took about 90 MB. After the link healed, some runs converged in 80 to 115 s, and the others had not converged when they were ended.

## Cause

We first blamed `OutboxRoom.mayLog`, but that share does not apply between depots. Two runs that sampled each folder's size, and the code, point to three waits. Only the first was confirmed by a test.

1. A full depot cuts its log once a train has those writes, so they reach the other depot as parcels. With little room, that depot parks one offer at a time. It declined the next offer until the last was admitted and reviewed, and the sender then rested for a second.
2. A depot stops logging once its store must flush, and a flush needs room for all of the store's memory at once. One depot logged nothing for over 20 s with up to 48 MB free, until a flush of about that size fitted. If both depots wait like that, neither outbox shrinks. That probably explains the runs that never converged.
3. A parcel that finds no room does not count as a full disk, so it does not make the log give way.

The records took up to 164 MB of each 200 MB disk in these runs, and not 90 MB.

## Fix

The first wait is gone. `OutboxRoom.mayPark` no longer counts parcels that have been logged, and `Parking` keeps a peer depot's offer for up to 400 ms while earlier parcels are parked.

## What is left to try

No fix of the other two waits was tried, for lack of time. The outbox could lend its second copies to a flush, as it does to the log, if neither clients nor its own repair took that room first. A peer depot's parcel that does not fit could count as a full disk in `Replica`.

## Test

`OutboxRoomTest.depotsThatAreShortOfRoomDoNotRestBetweenParcels` failed in one of its three seeds without the fix.

The script is expected to fail, but does so only sometimes. One run took 56 s before the fix, and one took 51 s after it on busier cores, which shows no gain. The two open waits have no reliable test.

## Cost

A receipt between depots can be 400 ms late while the receiver lacks room.
