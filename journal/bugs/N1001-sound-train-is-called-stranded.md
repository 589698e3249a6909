# N1001. A sound scoped train is called stranded, and a full train's snapshot displaces a depot's delta

Status: mended

Found by: a model tester, on real processes. The code was that of df9984c0.

## How it showed

Depots stood in a chain, with a backlog on one slow link, and a train arrived at the far end ahead of it. A scoped train's status said that the depots had lost writes, and told its operator to empty it. From a full train, the depot installed a snapshot of writes that its peer was sending, which cost it their history.

## Cause

A depot turns to a train once no depot can supply the writes. It judged that only by the overdue maps of linked depots. That missed a map that was queued behind a large batch, and a backlog that a linked depot had only heard of.

## Mend

A depot turns to no train while a streaming depot is in a long message, or has its heartbeats queued. That wait lasts only while bytes arrive. It also calls no scoped train stranded while it has a target or shares a lag, unless that comes from a depot which has failed. `accept-loss` ends both waits. `BacklogFurtherAwayTest` has a case for each, and the second fails without the mend on two of its three seeds.

Our first mend looked afresh at every offer, so a slow link with a large batch every 8 s kept a stranded train from ever being told. A model tester found that. One clear moment, 5 s or more after the train's first offer on a link, now settles it. `StrandedTrainTest.itIsToldThoughLargeBatchesKeepCrossingASlowLink` covers that.

The tester proposed that full trains too should wait for every relayed lag. But the far holder may have a damaged store, and the train may then be the only source. Only the holder's own peers can tell that it has failed, so that wait would have no bound. A scoped train has no snapshot to give, so waiting for it loses nothing.

## What is left

A depot still takes a full train's snapshot while a depot in between is catching up. A train that has been called stranded stays so until its gap has closed, even if a returning depot is bringing the writes.
