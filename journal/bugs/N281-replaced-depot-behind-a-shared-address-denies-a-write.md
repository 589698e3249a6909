# N281. A replaced depot behind a shared address denies a confirmed write

Status: mended

Found by: a model that tested dee485f8 on real processes. d8a37b6d has the bug too.

## How it showed

A train listed one address, which was a TCP proxy that had always led to depot-1. depot-1 stopped, the proxy failed over, and the train confirmed a write of depot-2. The train entered a tunnel, and depot-2 lost its disk. Within a second of its start, depot-2 said `current` and answered 404 for the write.

## Cause

A depot asked only the trains whose entries named it. A train greets each address that it lists, which assumes that an address always leads to one depot. Only the lost disk had the entry that named depot-2.

## Fix

A depot asks every train that lists any depot. Remembering each depot that an address has led to would not do, since this was the first failover, and no replica in reach had seen it.

A train on a new disk had the same gap in the simulator, so it asks every depot.

In d8a37b6d and dee485f8, a train and a depot answer each other only if the train's entry names the depot, so any other caller would wait for ever. A member's entry therefore says that it answers them all, and the others are asked as before, until they are upgraded. Those releases drop the field as they pass an entry on, so of two copies of one edition, the copy that has the field wins.

## Test

`RollCallTest.aWipedDepotWaitsForATrainWhoseOnlyAddressFailedOverToIt`, `aWipedTrainWaitsForADepotThatItsOnlyAddressFailedOverTo`, and `RosterTest.anEditionOutranksItsCopy…`.

## Cost

A depot that holds a roll call refuses its clients' reads until every train of the fleet has linked with some depot, and no longer just its own trains. A train that holds one waits for every depot, even a dead one that is not yet retired. The status names those that are missing. Retiring a member before it is replaced still avoids the roll call, and `accept-loss` ends it. A roster entry has one more numbered field.

## What is left

A member of d8a37b6d or dee485f8 that was met only through a shared address is still not asked. `RollCallTest.evenIfThatTrainRunsAnEarlierBuild` is expected to fail. It strips the newer fields from that train's messages.

Asking all such members was not tried. They do not answer, and neither does a depot of their build answer for them. So every roll call in a fleet with such depots would stay open until the upgrade ended, even if no address is shared.

## Since 0.5.0

What was left needed a member of d8a37b6d or dee485f8, and [this release does not link with those builds](../older-builds.md). A roll call now also waits for the stand-in entry of a train that 0.4.0 knew only as a member of 0.3.0.
