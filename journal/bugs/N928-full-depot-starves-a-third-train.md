# N928. Two slow trains hold a full depot's only places for snapshots

Status: mended

Found by: a model tester, on real processes of df9984c0.

## How it showed

At a depot with a full disk, a train on a fast link got nothing of a 5 MB snapshot for over 80 s.

## Cause

Such a depot keeps two snapshots on the heap, and each stayed until its taker had finished. A third was begun on the disk again and again, and failed.

## Mend

A taker that finds no room now waits, and the oldest snapshot on the heap is given up for it. That one must be 5 s old, and must have sent a key from which its taker can go on, so every turn makes progress. The cost is one more scan of up to 16 MB for each turn. `FullSourceTest.twoSlowTrainsDoNotKeepAThirdFromItsSnapshot` fails without it on two of its three seeds.
