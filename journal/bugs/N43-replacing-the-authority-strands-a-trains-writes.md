# N43. Replacing the authority strands a train's writes

Status: mended

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

After the authority is replaced, a write that a train carries for a neighbour under the old one never reaches the depot, nor do the carrier's later writes. Both ends say `current`.

What it takes: replacing the authority.

## Cause

The carrier's parcel was signed under the old authority, so the depot passed it over. The writer still kept the write, but the carrier told it that it had the parcel.

## Mend

`ParcelVersions` knows which unsettled writes have only signatures from an authority that is gone. A train tells its neighbours that it lacks those, keeps the parcels that their writer signs afresh, and sends these in place of the old ones.

Remembering old authorities was rejected. Signatures outlive revocation, so replacing the authority is the only way to void those of a stolen depot's key.

**The first fix caused a new bug.** A model that tested it on real processes found two carriers sending each other their lapsed parcels without end, which held new writes up for 12 to 16 s. A train now sends a neighbour no lapsed parcel of another writer's (`SignedRelayTest.twoCarriers…`).

## Test

`SignedRelayTest.aCarrierHasANeighboursWriteSignedAgain…` fails without the fix. It replaces the finder's script, which passed on real processes.

## Cost

Those parcels cross the neighbours' link once more.

## What is left

If the writer is gone for good, nobody can sign again, and the depot needs `accept-loss --trust`.
