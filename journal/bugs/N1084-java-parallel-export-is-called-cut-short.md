# N1084. A parallel export is called cut short

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

`export().parallel()` in the Java client threw `NoAnswer` at the end of a whole export.

## Cause

The stream came from `Stream.generate`, which lets several threads ask for the next line. One of them read past the end mark.

## Mend

`Download.lines` is an ordered spliterator, which one thread reads at a time, and which remembers its end.

Test: `CutAnswersTest.aWholeExportIsWholeAndInOrderForAParallelStreamToo`.
