# N87. Parcels use up `--uplink`, and no snapshot finishes

Status: mended

Found by: a model, in the unreleased work that ends at f4bca686. Its test also failed on this code.

Scripts: none

## How it showed

A cut-off depot with a stated uplink finished no snapshot for six trains in a minute, while writes went on.

## Cause

A peer that waits for a snapshot gets each unsettled write as a parcel. Parcels draw on the rate and never wait for it, so they took it all.

## Mend

Snapshots get a tenth of the rate in any case. This is the unreleased work's fix.

## Test

`DepotLinkTest.snapshotsFinishThoughParcelsUseUpTheStatedRate`.

## Cost

While parcels alone fill `--uplink`, the depot sends a further tenth of it.
