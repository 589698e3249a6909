# N541. Simultaneous `accept-loss` commands each copy the same writes

Status: mended

Found by: a model that traced `--damage` seed 548313950462 on 9fdf3145. It was not shown on real processes.

## How it showed

Eight forced commands at once reissued about 2,500 writes, and replicas still differed a minute later.

## Cause

A write that has a copy is not copied again, but no replica had the others' copies yet.

## Mend

The commands take turns, in the order of the ids of their `Gather` requests. A replica answers a later request only once it has logged its own copies. It holds that answer back for at most 20 s, so a slow or parted replica can still make a second copy, as N3 describes.

## Test

`ReissuedOnceTest.commandsOnAllDepotsAtOnceMakeOneCopyOfEachWrite` has the case. The seed passes with this change applied to 9fdf3145.

## Cost

A command may wait for the others. In the seed, the last one took 30 s.
