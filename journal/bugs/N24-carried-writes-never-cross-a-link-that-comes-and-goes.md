# N24. Carried writes never cross a link that comes and goes

Status: mended

Scripts: none

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

A parcel that is cut off starts again. On a link that never lasts for a whole one, carried writes never cross and a snapshot never begins.

What it takes: a link that comes and goes.

## Cause

`PayloadPrefix` does not resume a parcel.

Under TLS there was a second cause. Each link began by streaming writes that the depot could not log without their parcels, and the parcels queued behind that stream.

## Mend

1. `PayloadPrefix` keeps what has arrived of an offer's parcels, as it does for blocks and chunks.
2. Under TLS, the parcels of a train's first offer go ahead of its stream, until the peer refuses some or wants no more.
3. A depot asks for parcels as soon as an offer names carried writes for which it has no signature. It used to wait until the stream had brought them.

We first tried the first step alone. That let the snapshot begin, but a depot got only 28 of 100 carried writes in 90 s.

## Test

`CarriedWritesTest` has four cases: large parcels to a depot and to a neighbour, small parcels behind a stream, and a snapshot behind a parcel.

## Cost

Under TLS, a train's upload waits for its first receipt, which usually comes before the depot accepts the verdict. Settled writes that only this train can bring wait behind the parcels of that first offer. No message changed, but both ends must be upgraded before an offer is resumed. An offer that arrived whole is still sent again if the link ends while it is being verified.
