# N463. Two full depots stall half way to converging

Status: open

Scripts: `full-depots-stall-half-way`

Found by: a model that tested the mend of [N110](N110-full-depots-never-converge.md) at d3559f2c, on real processes.

## How it showed

The clients of two parted depots filled both 200 MB disks, and one depot had a train. All the records together took about 90 MB. After the link healed, some runs converged in 80 to 115 s, and the others had not converged when they were ended.

## Cause

This is inferred from the code, and has not been traced. `OutboxRoom.mayLog` holds the stream until the free room is twice the outbox, and `ParcelRoute.wantsAll` asks for no parcels in its place.

## What is left to try

No fix has been tried, for lack of time. The first step is to confirm the cause in the simulator, by adding a train to N110's case in `OutboxRoomTest`.

## Test

The script is expected to fail.
