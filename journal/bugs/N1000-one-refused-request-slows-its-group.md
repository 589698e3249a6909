# N1000. One refused request gives every request of its group a commit of its own

Status: mended

Found by: `simulate --counters --seed 179961400344` on df9984c0, which failed with "a write waited 1003 ms".

## How it showed

A depot resumed from a pause with over 150 requests waiting. It committed them one by one, about 6 ms apart, and a write that came after the pause waited behind them all.

## Cause

When a group failed, as it does for an increment of a field that holds text, each of its requests was tried alone to find the one at fault. On a busy replica, one client's bad requests could so undo the group commit for all. We read this from the seed's story and the code, and then reproduced it with a script.

## Mend

A group that fails is halved, and each next group may be twice as large. One bad request among n costs about 2 log n commits. `RefusedUpdateTest` fails without it with the seed's very message.
