# Tests that changed with the fix of N415

Two cases of `RollCallTest` demanded that a train says `current` while its depot says `restoring`, which promise D22 forbids.

- `aLoneDepotLearnsFromItsFirstTrainThatItMustWaitForAnother` demanded `current` of a train that lacked five confirmed writes of its depot. It now demands that the train waits only for that depot, and is `current` once the roll call has ended.
- `aDepotThatOnlyWaitsForAnswersServesItsTrainsAndRestoresNewOnes` took `current` as its proof that both trains were served. It now demands that the new train stops `restoring`, that both wait only for that depot, and that both show every write within 5 s, four times over. The other depot must still stay `current` throughout.

`StateAudit` is stricter. It excused a `current` train whose restoring depot had not marked its map, and no longer does.
