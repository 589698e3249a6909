# N29. Replacing a depot costs a train in a tunnel a snapshot

Status: open

Scripts: `replacing-a-depot-costs-a-train-in-a-tunnel-a-snapshot`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

After a depot is replaced, a returning train can take a snapshot from it although its other depot's log covers the gap.

What it takes: replacing a depot.

## Cause

This comes from reading the code. `SnapshotAcceptance.accepts` does not try the other depots.

## What is left to try

No fix has been tried.
