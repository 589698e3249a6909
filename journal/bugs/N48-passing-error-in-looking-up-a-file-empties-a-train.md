# N48. A passing error in looking up a file empties a train

Status: mended

Scripts: none

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

A passing error in looking up a file can make a replica set a sound store aside, so that it needs a refill.

What it takes: a passing EIO.

## Cause

`ManifestCheck.manifestIn` trusts `Files.exists`, which is false on any error.

## Mend

A file counts as absent only if the system says so (`Files.notExists`). Any other error is a refusal, which a start retries. The same mistake was in `RocksFailures`, `RocksDatabase`, `DataFolder` and `Quarantine`.

## Test

`RecoveryFromDamageTest.anErrorThatPassesDuringAStartCostsATrainNothing` covers `store/CURRENT`. The other four places have no test. The finder's script passes on real processes.

## Cost

None.
