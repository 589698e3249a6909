# L26. `salvage` prints a patch as a put, which erases other fields

Status: mended

Found by: the tester of the operator's tools.

Scripts: none

## How it showed

A train patched one field of a record in a tunnel, and then its log and its store were damaged. `salvage` printed a put of the whole old record. The import undid what others had written meanwhile, on every replica and with no conflict, and removed the fields that lay in an unreadable table.

## Cause

A store keeps no writes, and `salvage` guessed that there had been a put if it found a tombstone for every field. But a patch leaves one too, when it replaces all that is left of an earlier write. For a record of over 512 KB it always printed a put.

## Mend

It guesses no more. It first printed what the entries would change in the record, as a patch or a delete. Since [L29](L29-imported-salvage-undoes-a-later-write.md) it prints the values and tombstones themselves (`SalvagedEdits`).

## Test

`StoreFaultTest.whatIsPrintedFromAStoreLeavesAlone…` failed without the mend. The tester's scripts pass, for a small record, a large one and an unreadable table.

## Attack

`salvage` was later designed anew, and two testers held it against undamaged twins. Their finds are under [L29](L29-imported-salvage-undoes-a-later-write.md).

## Cost

That of L29.
