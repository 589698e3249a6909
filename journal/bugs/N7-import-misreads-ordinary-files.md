# N7. `import` misreads ordinary files

Status: mended

Found by: a model that tested d8a37b6d, by importing sixteen inputs and a clean twin of each.

## How it showed

Mostly with exit code 0, 12.345 became 12345, rows were dropped, and a flipped bit was saved.

## Causes and fixes

| kind | cause | fix |
|---|---|---|
| One column decided another | A cell `1,2` made every `12.345` in the file a whole number. | Only a column's own cells decide its decimal mark. Another column can make the import stop and ask, but never changes a value. |
| An end went unchecked | The JDK's `GZIPInputStream` takes a bad header after the first member for the end. | Commons Compress reads gzip, and refuses anything that is not a whole member. |
| A checksum went unchecked | An archive's CRC-64 of each collection was ignored. | It is checked, with the XZ library's CRC. |
| Parts of a folder were skipped | Links were not followed, and metadata without documents was ignored. | `DumpFolder` follows links, and refuses a dangling link or a missing `.bson` file. |
| The header was read unlike the rows | Padding was decided after the header had been read. A title made the file one column of text. | The separator and the padding are chosen together, before anything is read for good. A title is refused. |
| Too much went through BSON | One `$date` sent its whole field through doubles. | Only each wrapper is converted. Both orders of `$binary` and both forms of an offset are read. |
| The first pass missed a refusal | Half of a surrogate pair in an id was refused only by the replica. | The first pass checks ids and field names. |
| A stop lost its place | Good lines in the last batch were dropped, and Ctrl-C printed nothing. | The lines before a bad one are saved, also when the replica refuses it. A signal prints `--skip`. |

## What was rejected

Ignoring the other columns altogether looked like the cleanest rule. But a German file with tabs, `1,5` in one column and `1.234` in another would then silently give 1.234 where it gave 1234. So a decimal comma elsewhere still counts, as a reason to ask.

One quoted name after a space at first made the whole file count as padded, which stripped every cell. A tester saw that by reading, and now every name must follow a space.

## Tests

`CheckedRecordsTest`, `UsersFilesIT` and `CommandLineIT.anImportThatStopsSaysWhereToGoOn`. Four older cases pinned the faults: one let a column decide another, and three expected `--skip` at the last whole batch. They now expect a refusal or the exact line.

## Cost

A file in which only another column showed the decimal mark now needs `--decimal`. A gzip file with padding after its last member is refused. The release has two more libraries, and their dependencies.
