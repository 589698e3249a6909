# N24. Carried writes never cross a link that comes and goes

Status: open

Scripts: `snapshot-never-begins-on-a-link-that-comes-and-goes`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

A parcel that is cut off starts again. On a link that never lasts for a whole one, carried writes never cross and a snapshot never begins.

What it takes: a link that comes and goes.

## Cause

This comes from reading the code. `PayloadPrefix` does not resume a parcel.

## What is left to try

No fix has been tried.
