# N43. Replacing the authority strands a train's writes

Status: open

Scripts: `replacing-the-authority-strands-a-trains-writes`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

After the authority is replaced, a write that a train carries for a neighbour under the old one never reaches the depot, nor do the carrier's later writes. Both ends say `current`.

What it takes: replacing the authority.

## Cause

This comes from reading the code. Nothing asks a writer to sign again under the new authority.

## What is left to try

No fix has been tried.
