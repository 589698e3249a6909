# L45. A scoped train cannot give back what every full replica has lost

Status: open

Found by: the author of scopes.

Scripts: `scoped-train-is-stranded-by-a-lost-depot`

## How it showed

A fleet's only depot loses its disk, and its only train has a scope. The train goes on showing a record that the depot never gets back, and its status says `stranded`. Its later writes stay parked at the depot until `accept-loss`. Any of its own settled writes that were lost count in `unsent_writes` until its folder is replaced.

## Cause

A map has no holes, and a scoped train holds only some of the writes under its map. So it can serve nobody anything but the parcels that are still in its outbox.

## What is left

All of it, by [the design](../scopes.md). It needs every depot and every full train to have lost the writes. The train's status tells the operator to export its records before emptying its folder.
