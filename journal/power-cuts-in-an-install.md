# Cutting the power during an install

Moved from the manual. The runs are from before the outbox.

An install lasts a fraction of a second, so blind cuts never hit one. `scenarios/freeze-on` watches a replica's log, stops the process dead at the chosen moment, and prints
the log as proof. The machine's power is then cut, which drops all that was not synced. We ran `power-cuts-snapshot.rig` and `power-cuts-compacted.rig` twice each,
on six virtual machines of 2 cores, with one replica to a machine and 6,000 writes a second:

| the power went | first runs (`f558bd8`) | second runs (`9e7429d`) |
|---|---|---|
| during a snapshot's install | 14 | 9 |
| during a compacted transfer's install | 3 | 4 |
| while a snapshot was arriving | 18 | 0 |
| while a compacted transfer was arriving | 0 | 12 |
| on a train, at some other time | 45 | 23 |
| on a depot, 3 s after its trains had returned | 2 | 0 |

The [rig](../docs/rig.md) held what the clients saw against all eleven of its claims, and all held in all four runs. In the second runs the trains' disks were capped at 200 operations a second,
to make an install longer, and the build logged one more line between the two steps. Five of their 13 cuts in an install fell after that line.

Those found a fault that broke no promise. The start raised the cutoff over everything in the store, the train's unsent writes included. So its depot needed a snapshot for
them, and then so did the other depot and its trains. The start now raises the cutoff only over what the log lacks. `SnapshotTest` holds that; the runs were not repeated after the fix.
