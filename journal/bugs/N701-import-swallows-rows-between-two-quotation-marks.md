# N701. `import` swallows the rows between two quotation marks

Status: mended

Found by: a model that used release 0.4.0 as a new user would, on real processes.

## How it showed

In a tab-separated file from a program that never quotes, two ditto marks made one cell of the rows between them. The import ended with exit code 0.

## Fix

At the first cell that spans lines, `CsvTable` reads the whole file again with quotation marks as text. If every line then fits the header, both readings are possible, and the import stops and names `--quotes`.

Our first version judged only that one cell, by whether each of its lines had the header's number of separators. That refuses an ordinary file of two columns in which a note's second line has one comma, even when other rows prove that the file quotes. Reading the whole file is also less code, and costs one more pass at most, which ends at the first line that does not fit.

A file that never quotes is still misread if its only rows of the wrong length lie between two such marks. Nothing tells it from a real cell of several lines.

## Test

`CheckedRecordsTest`.
