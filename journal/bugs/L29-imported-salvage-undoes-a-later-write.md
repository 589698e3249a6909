# L29. An imported write from `salvage` undoes a later or a concurrent one

Status: partly mended

Found by: the tester of the operator's tools, and for the third case another tester.

Scripts: `salvaged-value-is-not-imported-as-a-conflict`

## How it showed

All three follow the runbook's `salvage`, `accept-loss` and `import`:

- A sensor's old reading was stranded behind a bad sector, and the sensor went on. The import hid the newer reading on every replica.
- The later of two writes to a record was destroyed in the log, but was in the store. The store was printed first, so the earlier write won.
- Somebody at a depot set the same field as a stranded patch. The import replaced that confirmed value, and left no conflict.

## Cause

A log's writes were printed just as they were made. Made again, each is a new write, which outranks and replaces whatever is there.

## Mend

Each write is first merged, on paper, with the record in the replica's store and in the stores that were set aside (`SalvagedEdits.ofWrite`). If it meets nothing that it had not seen, it is printed as it was.
Otherwise only what would stand of it is printed, as a patch. Where its value conflicts with one that the replica has got since the damage, it is printed first, the live value after it, and a warning names the record and the field. So the import leaves the live value.

**What is left.** In that last case the stranded value is only in the file, where without the damage it would be a conflict. No edit can make that conflict. A write replaces the value that its replica shows, and even one that named nothing would replace its own clock's value, which on the depot that wrote the live one is that very value.
Elsewhere it would be shown in place of the live one, since it has the newer stamp. So an edit that replaces nothing was not built.

The file also knows nothing of what is written after it was printed. An import is a set of new writes, and replaces that.

## Test

Three cases of `RecoveryFromDamageTest` failed first: `aReadingThatIsPrinted…` and `norDoesAWriteOfALog…` without the mend, and `andItLeavesAConcurrentValue…` on its first form, which looked only at newer values.
`butItReplacesWhatItsWriterHadSeen…` failed on its second, which took a value for concurrent if the write that had replaced it was destroyed. The scripts of the first two cases pass. That of the third demands both values, and still fails.

## Attack

Not yet attacked.

## Cost

`salvage` looks each stranded write up in the stores, and keeps the names of their fields in memory. Writes that later ones have wholly replaced are only counted, and not printed.
