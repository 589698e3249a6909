# N721. A replica of 0.4.0 loops for ever once the fleet has users

Status: mended

Found by: a model that linked a real 0.4.0 train to an upgraded depot. No release had the bug.

## How it showed

The train joined after the fleet had reached feature level 3. By delta it redialled every second, with `unknown block version`. Below the cutoff, the depot served it about twelve snapshots a second, each of which it threw away as damaged. Nothing said that it needed an upgrade. Its own writes arrived, and it showed no user's record.

## Fix

A depot whose store has users treats a peer of link version 7 as `--min-peer-version 8` does. It takes that peer's writes, sends none, and says why.

## Test

`UsersInAFleetTest`. The real train was tried again below the cutoff, and was told to upgrade.
