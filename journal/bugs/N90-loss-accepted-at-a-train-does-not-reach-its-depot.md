# N90. Under TLS, writes that `accept-loss` frees at a train stay hidden elsewhere

Status: mended

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

In `--damage` seeds 618145681906 and 128206097771 on f3137286, `accept-loss` on a train freed other writers' parked writes there. The depots had parked the same writes, and refused the train's stream. Replicas differed until the command was run on a depot too. All may say `current` meanwhile, and the train's own later writes wait behind those.

Seeds 281757709267, 281757709313, 2100000134 and 2100000568 on dee485f8, all with `--damage`, ended in the same way. The first two were traced.

## Cause

A writer's signature covers what its parcel needs, so the freed parcel had no signature, and no peer took the train's stream. A peer that had parked the original also said that it kept the write, so it was never sent the freed parcel.

## Mend

`ParcelSeal.free` keeps the writer's signature, along with the needs that it covers. `FreedParcelResends` sends a freed parcel until the peer has logged its writes. The receiver keeps both versions, so a carrier's false needs cannot hold a write back.

Comparing the train's stream with the parked parcel was rejected, because it fails once the train's log has moved on. Freeing other writers' parcels only at a depot was rejected, because a damaged train could then not end its own wait.

## Test

A case of `OperatorTest` failed before the fix. Since a depot [believes a train only about itself](../believing-trains.md), that case needs `accept-loss --trust` on the depot too. `LossAcceptedAtATrainTest` adds a depot that never saw the parcel, a log that has moved on, and a neighbour in between.

## Cost

A depot cannot tell an operator's command on a train from a thief's. So a stolen train can now have a write that it carries shown ahead of the writes that it followed, until those arrive. It cannot alter the write or leave a hole in a clock, and it could already hide those earlier writes by deleting their records.

A freed parcel's signature field is longer by a map. Earlier builds take such a parcel for unsigned, as before.

## What is left

A signed parcel that mixes clocks loses its signature if only some of its clocks can be freed. A replica also takes only the first freed version of a write. If that one is stuck behind a second loss, the command is needed there too. No run has shown either case.

## Since 0.5.0

Under TLS a depot [ignores needs that a carrier has lowered](../believing-trains.md), so the operator must also run `accept-loss --trust` there, as the status says.
