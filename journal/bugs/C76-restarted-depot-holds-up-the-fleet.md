# C76. A restarted depot keeps the fleet `catching-up` while it compares its writes

Status: open

Found by: the runs of 60 depots.

Scripts: `restarted-depot-forgets-what-was-settled`

## How it showed

A depot that restarted under load sent its 59 peers no writes for 54 s. It announced new writes meanwhile, so every other replica said `catching-up`. Its links have since shared one reading of the log.

## Cause

A depot does not save which of its writes were settled. After a restart that is all of its outbox, or up to five minutes of its own writes. It compares them with each depot, in case its machine was reverted, before that link's stream runs.

## What is left

The comparison. Saving what was settled would remove it, but changes what a reverted disk may assume. The script shows the cause with two depots, and not the delay.
