# Tests that changed with the fixes for damaged disks

## C57

The fix deleted the script `unreadable-footer-at-a-depot-stops-a-refill`, and put `RefusedSectorIT.aCheckOfTheFilesWritesARefusedEndAgain` in its place. That test is narrower: it shows that the footer is written again, but not that a train is then refilled. The script is back, with its limits and its workload, and `audit/known/run` now fails if it does.

## Scripts that damaged the wrong `MANIFEST`

Since the store begins a new `MANIFEST` at each change, an earlier one can lie beside the one in use. Scripts that damaged the first file of that name could therefore do no harm at all. That is why `replaced-value-stays-as-a-conflict` (W34) passed while its bug was open.

That script, W46's and C57's now damage the file that `CURRENT` names. W34's also checks that its train is `restoring`.

## W34

`OwedRemovalsTest.twoPastsThatOweDifferentRemovalsLeaveTheSameRecord` proves that some conflicts must stay. Its two pasts ended with a patch and with a put, and the fix tells those apart. Both now end with a put, and the assertion is the same.

## L29

`value-outlives-the-destroyed-write-that-replaced-it` is unchanged, and must now pass. Its new mode `twice` shows what is left, and is expected to fail.

`RecoveryFromDamageTest.butItLeavesAValueThatOnlyADestroyedWriteCouldHaveNamed` expected the bug itself in one of its two records, which came back after its delete. It now demands that this record stays deleted. Its other record must keep its conflict, as before.
