# N26. A restoring depot does not save a train's own write

Status: mended

Scripts: none

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

With TLS, a depot that is far behind does not save a train's own write if it shares a parcel with a carried one.

What it takes: TLS; a depot far behind.

## Cause

`ParcelPacker` joins that write to a carried one, and the whole parcel is dropped.

## Mend

`ParcelPacker` never joins the sender's own writes to carried ones. Once a depot has refused a carried parcel, `ParcelSender` also skips the later ticks of those clocks for the rest of that pass through the outbox. Otherwise refused parcels could fill every short stay.

Parcels that the depot accepts still go in the outbox's order, so an own write waits for the link to carry those before it. Sending all own writes first would park them out of causal order, and the depot would then scan them again for each one that it admits.

## Test

`CarriedWritesTest.aDepotThatIsFarBehindSavesAnOwnWriteThatFollowsACarriedOne` and `anOwnWriteOvertakesRefusedParcelsThatWouldFillEveryStay`.

## Cost

One more parcel at each change between own and carried writes.
