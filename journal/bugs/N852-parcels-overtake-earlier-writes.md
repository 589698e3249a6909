# N852. A train's parcels overtake its earlier writes, and stay parked if its disk is lost

Status: partly mended

Found by: `audit/strict-history/run --seed 90005 --layout yard --faults plain disks --tls`, on real processes of df9984c0. We did not check whether release 0.4.0 has it.

## How it showed

A train among neighbours was killed under load, and got another disk. It had saved 214 writes, all replicas showed 198, and all had parked the last 14. The new disk stayed `restoring`, because answers to a roll call wait for parked writes. Its status advised retiring a healthy depot. `accept-loss` freed the writes, and no write that a peer had confirmed was lost.

## Cause

The sender chooses the wanted writes on the loop, and then reads the outbox on a lane. That read passed any parcel that had been saved in between, and the next one began after it. Such writes went only once the sender had caught up and started again from the front.

The random runs could not find it. Their operator runs `accept-loss` for any write that is parked behind one which a fault destroyed, and does not ask whether it need have overtaken that one.

## Mend

The next read begins at the last parcel that was packed. It also starts from the front when a peer that wanted only parked writes comes to want all, for which there is no test. A roll call's status now names `accept-loss` for parked writes that stay.

Starting from the front after every pass is simpler, but the outbox knows positions only by segment, so each offer could read a segment again.

`ParcelOrderTest` fails without the mend, on all three seeds.

## What is left

Some writes go ahead on purpose. A write that is parked at its writer does not wait for the stream, and a writer goes on after a write that the peer refuses for want of a signature. With the mend, a temporary check still saw a hole in a writer's clock in 2 of 30 random runs, and we did not trace those. If the writer's disk is lost at such a moment, its successor needs `accept-loss`. Other members' new disks [no longer do](N901-busy-train-skips-writes.md).
