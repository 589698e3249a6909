# N85. Writes that a depot gives back in parcels count as unsent

Status: mended

Found by: a model, in the unreleased work that ends at f4bca686. Its test also failed on this code.

Scripts: none

## How it showed

A train on an old disk got three of its own writes back from its depot, and its `unsent_writes` stayed at 3.

## Cause

The upload left them out, since the depot had sent them, so no acknowledgement confirmed them. The depot's last map was older than they were.

## Mend

`Outbound` counts such writes among those that the peer holds.

## Test

`OwnWritesInParcelsTest`.

## Cost

None.
