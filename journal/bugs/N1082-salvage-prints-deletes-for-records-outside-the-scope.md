# N1082. Salvage prints deletes for records outside the scope

Status: mended

Found by: a model tester's reading of df9984c0.

## How it showed

By reading, and then in a test. `tideline salvage` printed a delete for a record that a set-aside store had never held or had dropped, because it was outside the train's scope. An import would save that delete if the depots had also lost the store's last reclaimed write.

## Cause

A store that has reclaimed tombstones shows a removal only by lacking the value. `SetAsideStore` drew that conclusion for every record.

## Mend

It draws it only for records within the scope of every table's label.

Test: `SalvageOfReclaimedTest.butARecordOutsideItsScopeIsNotTakenForRemoved`.
