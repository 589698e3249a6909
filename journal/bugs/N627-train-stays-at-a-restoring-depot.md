# N627. A train stays at a restoring depot for a minute

Status: mended

Found by: a model that tried to break N415's fix on real processes.

## How it showed

A train had left a depot whose roll call was open. After a tunnel of one second it dialled that depot again, and stayed `catching-up` there for 56 s, although its other depot was current.

## Cause

A train that has just moved stays for a minute, unless its depot is stuck or not level. N415's fix made an open roll call a reason to move, but not a reason to cut that minute short.

## Fix

`DepotSwitch.lookBeyond` asks `isRestoring`, which covers both.

## Test

`RollCallTest.andMovesAgainAtOnceIfATunnelSendsItBack` fails without the fix.

## Cost

None.
