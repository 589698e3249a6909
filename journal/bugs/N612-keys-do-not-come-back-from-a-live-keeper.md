# N612. Keys do not come back although their keeper is up

Status: mended

Scripts: none

Found by: a model that traced the double saves in five recorded runs of 7becd0a9, and then showed them on real processes.

## How it showed

A replica on a new disk had been `current` for 12 s. A retry was saved again, and a deleted record came back. We had put all such failures down to what is left of N6, without reading them.

## Causes

1. A depot passed a train's question on for one hop, and a depot's own question not at all. A keeper that was two depots away was never asked.
2. A keeper confirmed copies that it had not synced. Its power cut six seconds later lost them.
3. A replica came to want its receipts only if a peer that keeps them linked while it was restoring. One that was refilled by an earlier build never asked.
4. That wish was not saved, so a replica that restarted after its refill never asked a keeper that it met later.

## Mend

A question between depots now has a random id. A depot passes it on once, to the depots that its asker does not hear, and relays their answers (`ReceiptSearches`). Where all depots hear each other, that adds no message. A keeper syncs copies before it confirms them. The files take turns (`CopySaver`), so a depot with hundreds of trains has one such fsync under way at most.

A replica wants its receipts from the first tick at which it is restoring. It also wants them in every run while the roster shows that its name has had an earlier disk, until a whole file of its own receipts has filled. We first meant to save the wish in a file. That would have made every new replica fetch its own receipts at each restart, and it could have been lost on a full disk.

A relayed question ends with its answer. We considered keeping it for depots that link later, as a train's own depot does, but answers could then go round in a circle. So a keeper that is two depots away and out of reach at that moment is asked again only at the writer's next start. That is part of what is left of N6, and so is a keeper that is a train and does not link with the writer. A depot of build 7becd0a9 answers, but passes no depot's question on.

## Test

In `SharedIdempotencyRecordsTest`, `evenIfTheirKeeperIsThreeDepotsAway`, `aDepotFromOneThatItNoLongerLinksWith`, `aRingOfDepots…`, `evenIfTheirKeeperHasHadAPowerCut`, `evenIfTheWriterIsRefilledByAnEarlierRelease` and `evenIfTheWriterRestartsAfterARefill…` each fail without the mend. The finder's script passes in all four cases on real processes. Its row of depots also passes with the keeper or the train on 7becd0a9.

## Cost

`ReceiptsWanted` has two more numbered fields, and `ReceiptsReturned` one, which earlier builds skip. A keeper makes up to 100 more fsyncs a second while keyed writes arrive. A replica on a replaced disk asks for its receipts again at each start until it has saved about 10,000 keyed requests. That draws up to 0.7 MB from each keeper, and its first keyed writes wait for the answer. None of this has been timed.
