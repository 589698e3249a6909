# N32. A passing read error stops a train's reads for the whole tunnel

Status: open

Scripts: `passing-read-error-stops-a-trains-reads-for-the-whole-tunnel`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

A read error that lasts under a second can make a train refuse reads for the rest of its tunnel.

What it takes: EIO for under a second.

## Cause

This comes from reading the code. `Disk.readIfAble` takes unreadable for missing, and the sound memo is overwritten.

## What is left to try

No fix has been tried.
