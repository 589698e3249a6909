# N410. A retry of a reissued write is saved twice

Status: mended

Scripts: none

Found by: a model that tested bdba4b5a, on real processes.

## How it showed

A train made a keyed put and then deleted the record. Damage destroyed an earlier write, and `accept-loss` reissued both. A retry of the put was saved again, and the record came back.

## Cause

`RepeatedWrites` asked only whether the receipt's own tags were held.

## Mend

A write also counts as saved if its copy is held. The retry gets the copy's tag, since nobody could wait for the original.

A write that was imported from `salvage` is not recognised in this way. We have not tried that case.

## Test

`KeyedRetriesTest.afterItsWriteHasBeenReissuedUnderAnotherTag` fails without the mend. The finder's script passes.

## Cost

A retry whose tags are not held searches the clocks for copies.
