# N31. A passing train sends a replaced depot back to restoring

Status: open

Scripts: `passing-train-sends-a-replaced-depot-back-to-restoring`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

A passing train can send a replaced depot back to `restoring` until that train returns.

What it takes: replacing a depot.

## Cause

This comes from reading the code. `StateMemory.noteOwnWrites` adds a target although the name was retired.

## What is left to try

No fix has been tried.
