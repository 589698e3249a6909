# N37. Slow queries hold up a read by id

Status: mended

Scripts: none

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

Slow queries can hold up a read of a large record by its id. A record of 40 KB waited 29 seconds in our test.

What it takes: plain use.

## Cause

`RecordReads.getLarge` joins the queries' queue.

## Mend

Large reads by id have readers of their own. One that takes over a second, or finds no room for its answer, still takes turns with the long reads.

## Test

`ReadSchedulerTest.aReadByIdDoesNotQueueBehindQueries`. In the finder's script the read took 18 ms, where it had taken 29 s.

## Cost

Half as many readers again may merge large records at once.
