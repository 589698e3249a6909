# N26. A restoring depot does not save a train's own write

Status: open

Scripts: `restoring-depot-does-not-save-a-trains-own-write`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

With TLS, a depot that is far behind does not save a train's own write if it shares a parcel with a carried one.

What it takes: TLS; a depot far behind.

## Cause

This comes from reading the code. `ParcelPacker` joins that write to a carried one, and the whole parcel is dropped.

## What is left to try

No fix has been tried.
