# N37. Slow queries hold up a read by id

Status: open

Scripts: `slow-queries-hold-up-a-read-by-id`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

Slow queries can hold up a read of a large record by its id. A record of 40 KB waited 29 seconds in our test.

What it takes: plain use.

## Cause

This comes from reading the code. `RecordReads.getLarge` joins the queries' queue.

## What is left to try

No fix has been tried.
