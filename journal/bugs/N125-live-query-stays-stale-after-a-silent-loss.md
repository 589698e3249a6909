# N125. A live query stays stale after a silent loss

Status: open

Scripts: `live-query-stays-stale-after-a-silent-loss`

## How it showed

A model examining the clients found it. A proxy forgot its connections without closing them. After 90 s, both clients' live queries still showed the old answer and had reported nothing.

## Cause

`LiveQuery` sends no keep-alive while its query runs or waits for an index. So the clients allow for the slowest scan: 30 minutes in Java, and 5 in TypeScript.

## What is left

No fix has been tried, for lack of time. Shorter limits alone would restart slow queries for ever, so the replica must first send something during a run. It cannot be the present comment, which the crews' page takes to mean that the last result still holds.

## Test

The script shows it for Java, and is expected to fail.
