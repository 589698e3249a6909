# C74. A small log causes one snapshot after another

Status: open

Found by: the simulator.

Scripts: `small-log-causes-snapshot-after-snapshot`

## How it showed

A peer finishes a snapshot, finds itself below its source's cutoff again, and takes another. So do its own trains. Under load they can need over a minute to become `current`.

## Cause

`--log-max-size` holds less than is written while one snapshot crosses, and no lease may overrun it.

## What is left

All of it. [The journal](../dated-targets.md#one-snapshot-after-another) says why the cap wins.
