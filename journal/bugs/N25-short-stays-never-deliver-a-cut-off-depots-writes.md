# N25. Short stays never deliver a cut-off depot's writes

Status: open

Scripts: `short-stays-never-deliver-a-cut-off-depots-writes`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

With TLS, a train whose links all last under 3 seconds delivers neither a dead depot's write that it carries nor its own later writes.

What it takes: TLS; stays of under 3 s.

## Cause

This comes from reading the code. `ShownMaps` starts its wait again on each link.

## What is left to try

No fix has been tried.
