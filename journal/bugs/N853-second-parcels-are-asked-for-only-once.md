# N853. A depot asks only once for a scoped train's second parcels

Status: mended

Found by: the simulator, in `--scopes --damage --seed 356751516782` on df9984c0. No release had the bug.

## How it showed

All three depots had lost writes. After `accept-loss`, one showed a write without seven that it followed, although a scoped train still had those, and its depot could have admitted them.

## Cause

The depot had parked 101 of that train's writes in parcels that needed lost writes. It asked for [the train's own parcels](../scoped-uploads.md#a-train-was-called-stranded-though-its-parcels-would-do), and kept those that it could admit at that moment. Some came before the writes that they needed, and it never asked for them again.

We found that by computing which disks' parcels could extend the logs: only that train's could. The train is a clone, which was a wrong lead, since the script needs none.

## Mend

After a pass that has got some of those writes logged, the depot asks for the rest again. A train that is really stranded still sends its outbox once on each link. Asking again whenever the log grows would make it send that outbox without end.

`StrandedTrainTest.evenIfItsOwnParcelsComeOutOfOrder` fails without the mend. The seed passes on its own commit with only this change.

## What is left

By reading, a parcel is not asked for again on the same link if what it needs comes only from another replica, after the pass, and is not among that train's offered writes.
