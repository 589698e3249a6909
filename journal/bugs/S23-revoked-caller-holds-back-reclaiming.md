# S23. A revoked thief holds back reclaiming for 30 days

Status: mended

Scripts: `revoked-caller-holds-back-reclaiming`

## How it showed

In an attack on the other security mends. A stolen train called itself a depot for two seconds. After its revocation that depot and its trains reclaimed no tombstones, since it was "not known to hold the writes".

## Cause

Reclaiming keeps its own list of the depots that it has heard from, which only 30 days of silence shortened.

## Mend

A fellow that is forgotten as revoked leaves that list too. An honest depot is revoked only to be retired, or replaced by an empty one.

## Test

`ReclaimingTest.butNotOnceItIsRevoked` failed without the mend. The script passes.

## Attack

The script passes since the mend. Nothing more was tried.

## Cost

None.
