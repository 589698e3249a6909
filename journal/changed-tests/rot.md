# The refill of a rotten store

| | |
|---|---|
| The old test | `RotTest.aDamagedStoreIsKeptWhileTheTrainIsAlone…` waited until the train's status had counted 2,000 received writes. |
| Why it changed | The snapshot now fills a spare store before the replica reopens, and reopening resets that counter. So the wait never ended, though the refill took a second. |
| What replaces it | It waits until the train exports all 2,001 records, which the bad block prevents. It still compares the two exports, and now also requires that the status no longer reports damage. |
