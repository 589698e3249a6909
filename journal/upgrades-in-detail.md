# Keeping releases compatible, in detail

These passages were shortened or left out when [the manual's page](../docs/upgrades.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases.

## Feature levels

| level | what it allows |
|---|---|
| 2 | Blocks and snapshots may hold [sparing writes and spans](../docs/formats.md#the-store-versions-1-to-5), so one clock can have several values in a field. |

This release always follows the rules of level 2, and a new fleet starts at the highest level. It does not raise a fleet that is known to be below level 2, because only release 0.4.0 can do that without stranding unsigned writes. Such a fleet goes straight to the highest level once every member is upgraded.

## Linking with release 0.4.0

Some builds from before 0.4.0 speak link version 7 too, and a fleet of 0.4.0 may still be below level 2. So `PreviousReleaseGate` demands two things of a link of version 7:

- The peer's `Standing` has a flag that only 0.4.0 and later releases set.
- One end has saved level 2. If neither end has heard of any level, as in a fleet that is being founded, the link comes up, and ends if the level turns out to be lower.

Otherwise the link is refused, and both ends log the reason. No write has crossed it by then. Release 0.4.0 itself still links with 0.3.0, so the older builds' faults are gone only when the last replica has left 0.4.0.
