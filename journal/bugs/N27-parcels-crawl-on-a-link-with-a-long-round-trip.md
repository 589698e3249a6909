# N27. Parcels crawl on a link with a long round trip

Status: mended

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

With TLS, parcels move slowly over a long round trip: at 600 ms, they used 0.6 of a link's 50 Mbit/s.

What it takes: TLS; a round trip of 600 ms.

## Cause

`ParcelSender.on` takes the round trip for a slow receiver.

## Mend

`ParcelSender` subtracts the least time that any receipt has taken on the link. The first offer has no parcels, so that time also covers an offer's list of clocks, which the unreleased work allowed for separately.

## Test

`CarriedWritesTest.offersGrowOverALongRoundTrip`.

## Cost

None. There is still one offer of at most 1 MB for each round trip.
