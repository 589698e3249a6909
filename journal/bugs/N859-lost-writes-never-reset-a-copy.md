# N859. A copy that has seen lost writes is never reset

Status: partly mended

Found by: a model tester, on the work after df9984c0. That release has the bug too.

## How it showed

A mirror had seen a train's write that then died with its disk. The depot answered 503 for as long as that train's crew went on writing. At a train it was 503 for ever, even after its own depot had been restored from a backup. The mirror kept the lost record, and got no new one.

## Cause

A depot gave a write up only if its writer showed nothing unsent in every sample for 20 s. A train gave up only its own writes and those of retired members.

## Mend

One sample with nothing unsent is enough, if it is taken 15 s after the write was first missed, and 8 s more have passed. A train that is current takes its depot for such a writer. `OverdueWriteTest` and `SyncTest.andSoItIsAtATrainOfThatDepot` show it. A quiet writer's lost write now takes 23 s, where it took 20.

The tester proposed to give a write up once a later clock of its writer has arrived. But when the lost write's clock is unknown here, an earlier clock that is still being uploaded looks the same.

## What is left

A train cannot tell that another train's write is lost, or a write of a depot that is not its own. It would have to ask its depot, which needs a new message. Such a client gets 503 there, and its reset at any depot. `SyncTest.butNotYetAtAnotherTrainIfATrainLostThem` expects that failure.
