# W46. After damage, a new write overtakes its writer's intact earlier ones

Status: open

Found by: the tester of the core.

Scripts: `new-write-overtakes-its-writers-earlier-ones`

## How it showed

In a tunnel a train logged a defect. Its MANIFEST then went bad, and it logged a work order for that defect. Its depot had the work order at once, and said `current` and 404 for the defect until the train had taken a whole snapshot: a minute at 0.5 Mbit/s. Nothing was lost.

## Cause

Writes in a log that was set aside are taken back only once the replica holds all that came before them, which after a lost store is a snapshot. New writes must be saved meanwhile, under a clock that can descend only from what is held. So they look like those of a new disk, and are sent at once.

## What was tried

**Sending nothing while intact writes wait in `salvage/`.** That was built, in `Outbound`, and run with real processes. It was not kept:

- The train's map still named the new write, so its depot was `catching-up` for all 50 s of the snapshot, where it had been `current`. With 25 GB that is hours, for every client of that depot.
- For that long the new write had its only copy on a disk that had just failed, and `wait_for=peer` could not succeed.
- The order was still not right by construction. The new write lies before the old ones in the new log, and a stream follows the log. They arrived together only because they fitted one message.

## What is left to try

Sending the set-aside writes *first*, straight from `salvage/`, would have none of those faults. It needs a new message: a peer takes whoever sends a write to hold it and all before it, and trims its snapshots and streams by that, while this train holds none of them.
The train must also count them as handed out, or it would take their tags at the depot for [forged ones](../disputed-tags.md), and write them again.
If the depot lacks what those writes followed, they must wait all the same, and the choice above is back.
