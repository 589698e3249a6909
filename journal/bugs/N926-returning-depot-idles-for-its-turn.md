# N926. A returning depot idles for its turn to graft

Status: mended

Found by: a model tester, on real processes of df9984c0.

## How it showed

Among 30 depots, one that returned after the retention idled for 72 to 80 s.

## Cause

The refusal of [N925](N925-returning-depot-never-asks.md). A depot's peers take turns of 3 s to graft it, on the belief that the first graft brings its writes to all. Here everybody else had them.

## Mend

That of N925. The script's depot needs 3 s. `PutOffSnapshotTest.andWithoutWaitingForATurn` fails without it.
