# N1042. Widening a scope on a full disk stops a train for good

Status: mended

Found by: a model tester, who tried the fixes of 0.5.1.

## How it showed

A train with a lineage of 72,000 clocks was given one more range while its disk was nearly full. It exited, and every later start failed with `no room`, with the old scope too.

## Cause

The second step copied the lineage into the new log before it deleted the old store, with only the reserve of 1 MB to do it in. Its mark stayed, so every start failed at the same place.

## Mend

The store goes first. It holds a copy of the lineage, so it frees at least the room that the new log needs. `ScopeChangeTest` checks that order by making the new log fail, and the tester's script checks it on a real full disk.
