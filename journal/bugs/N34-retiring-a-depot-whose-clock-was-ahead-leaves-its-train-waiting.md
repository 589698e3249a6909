# N34. Retiring a depot whose clock was ahead leaves its train waiting

Status: open

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

Retiring a depot whose clock was ahead can leave its train `catching-up`.

What it takes: a depot's clock was ahead.

## Cause

This comes from reading the code. `Roster.retire` dates the retirement below an edition that only the train saw.

## What is left to try

No fix has been tried.
