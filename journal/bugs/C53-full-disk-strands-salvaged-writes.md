# C53. Intact unsent writes wait in `salvage/` while the disk is full

Status: open

Found by: the tester of the core.

Scripts: `full-disk-strands-salvaged-writes`

## How it showed

A train had filled its disk with 83,000 unsent writes, most of which its store had had no room to flush. A segment's head then went bad. None of the writes was destroyed, but none reached the depot, and the status called them lost.

## Cause

Only the new log's writes can be sent. A segment that was set aside is deleted to make room for its copy only if the store has its writes, since they would otherwise be only in memory for a moment.

## What was done

The status and the runbook now say to make room first, and the script's control shows that all then arrive. That is no mend, and none was tried.
Sending them straight from `salvage/` would be one, and is also what [W46](W46-new-write-overtakes-its-writers-earlier-ones.md) needs.
