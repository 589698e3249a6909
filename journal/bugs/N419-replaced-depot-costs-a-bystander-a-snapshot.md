# N419. A replaced depot costs another depot a snapshot

Status: mended

Scripts: none

Found by: `ReplacementIT`, in two whole runs of CI, on 0821ee23 and 88eb4cba.

## How it showed

While one of three depots was replaced, another took a snapshot, although it was `current` throughout.

## Cause

The new depot's cutoff covered writes that were still on their way to the bystander from the third depot. `SnapshotAcceptance` declined a depot's snapshot only for a backlog that was overdue. The failed runs kept no logs, so this comes from a simulation with the same symptom. We do not know why the test had passed before, since the rule is as old as d8a37b6d.

## Mend

A depot that is not empty declines such a snapshot for 5 s, if another depot can give it a delta. Waiting for 3 s, and only beside a running stream, was not enough. After the first failure we took the race for rare, and put the fix off. The next run failed too.

## Test

`BystanderTest` fails without the mend.

## Cost

A depot that does need the snapshot may start it 5 s later.
