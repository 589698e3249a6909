# N28. A train idles after a neighbour carried its writes

Status: open

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

After a neighbour has carried many of a train's writes, the train compares them with its depot's before it catches up. That took 85 seconds in our test.

What it takes: a neighbour carried the writes.

## Cause

This comes from reading the code. `ForkCheck.compare` sends 2,048 hashes a round trip, and holds the stream back.

## What is left to try

No fix has been tried.
