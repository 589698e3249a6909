# N27. Parcels crawl on a link with a long round trip

Status: open

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

With TLS, parcels move slowly over a long round trip: at 600 ms, they used 0.6 of a link's 50 Mbit/s.

What it takes: TLS; a round trip of 600 ms.

## Cause

This comes from reading the code. `ParcelSender.on` takes the round trip for a slow receiver.

## What is left to try

No fix has been tried.
