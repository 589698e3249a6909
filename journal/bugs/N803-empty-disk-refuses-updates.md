# N803. An empty disk refuses updates until its first link

Status: open

Found by: `audit/strict-history/applications --tablets --rules --scoped --seed 80018`, on 7d946229. No release had the bug.

## How it showed

A train that starts on an empty disk, with no depot in reach, takes puts, patches and uploads. But it holds an update with `$inc` for three seconds, and then answers 503, because it has yet to learn the fleet's feature level. Nothing is saved.

The refusal is safe, since a fleet that still has the last release could not read the write. It is an exception to promise B14 that the manual did not list. `strict-history/run --with counters --faults disks` does not excuse it.

## Why it stays

The replica could save such a write and keep it from its peers until it knows the level. But if the fleet then turns out to have the last release, the write can never be sent, and nor can any later write of that replica, since tags have no holes. An upgrade that is rolled back would then strand saved writes, which is worse than the refusal.
