# N36. The health check says that writes can be saved on a stalled disk

Status: mended

Scripts: none

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

`/health` goes on answering 200 while the disk is stalled and no write can be saved.

What it takes: a stalled disk.

## Cause

`StatusCalls.health` asks only whether the disk is full.

## Mend

`/health` answers 503 once writes have been waiting for 40 s and none has ended. Under overload some still end, so the replica stays healthy. A stalled disk that no client has tried to write to is not noticed, since the check itself writes nothing.

## Test

`StalledDiskTest`. The finder's script passes on real processes.

## Cost

Each write request takes an uncontended lock twice.
