# N222. Parked parcels wait for each other, and `accept-loss` frees none

Status: mended

Found by: a random simulation, which a model traced.

## How it showed

In `--revocations` seed 676681822505 on 2f288284, 276 saved writes stayed parked at a depot for good. Each further `accept-loss` reported that it had freed none.

## Cause

A parcel that is made from a stream needs all that its maker had logged. Two trains had logged concurrent writes in opposite orders, and the depot had one parcel from each, so each needed the other. Every log with those writes had been wiped. `ParcelRescue` found every need in the outbox, and so saw nothing to free.

The unreleased work had met such a circle and put it down to reused tags. This run had none.

## Mend

After the rescue, `CircularNeeds` works out which parcels will still not be admitted. It narrows their needs down to a write whose true causes are all held, frees that one, and repeats. Freeing just any parcel of the circle was rejected, because some of its needs are true causes.

## Test

`CircularNeedsTest` fails without the fix. With only this fix added to 2f288284, the seed runs as before up to the command, and then passes.

## Cost

The command reads the outbox a few more times, and again for each circle. One clock's consecutive writes in a parcel are freed together, so a later one of them can be logged just ahead of a cause.
