# N801. A depot is current beside a fellow that is being refilled

Status: mended

Found by: `audit/strict-history/run --faults power power full damage --tls --seed 80011`, on f8c46c15. 7f750409 has the bug too.

Regression scripts: `depot-is-current-beside-a-refilling-fellow`

## How it showed

Two depots are cut off from each other. One saves writes, and damage then costs it its log, so it is `restoring`. Its outbox still has those writes, but they wait there for the earlier writes that it has lost.

When the link heals, the sound depot says `current` at once, and answers 404 for those writes. That lasts for the whole refill and about five seconds more, which was 17 s on a link of 2 Mbit/s. Nothing is lost. Without the damage, it says `catching-up` until it has them.

## Cause

The damaged depot's handshake names only what its log holds, so the other depot gets no target for what that depot had shown. The writes do come at once, as parcels, but those take as long as any backlog.

## Fix

A depot that starts with less than it had shown reports a lag for those writes in its outbox that no linked depot keeps yet. Our first version ended the lag with the refill, and the writes then got the 4.5 s that new ones have. A depot that lacks the named write is `catching-up`, and passes that on. A full mesh ignores lags as second-hand news, so this one has a hop count of 0, and is heeded there too.

We did not make the shown map a target. It may name writes that are lost for good, and the whole fleet would then be `catching-up` until an operator came. The lag ends once a peer has parked the writes, whether or not it can admit them.

`RefillingDepotTest` has a chain, a large fleet, and writes behind a lost one.

## What is left

Writes that the damaged depot has only in `salvage/` make nobody wait. Nor do parked writes that follow a write which is still missing.
