# N9. A value replaced on a damaged train comes back as a conflict

Status: open

Scripts: `value-replaced-on-a-damaged-train-comes-back-as-a-conflict`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

A value that a damaged train replaces after a long absence can return as a conflict, although nobody else changed the record.

What it takes: damage, and a long absence.

## Cause

This comes from reading the code. `Removals.of` compares with the whole store's `reclaimed()` map.

## What is left to try

No fix has been tried.
