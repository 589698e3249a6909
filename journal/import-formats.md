# Importing other programs' files

**The problem.** `import` took only Tideline's own lines, so a new customer had to write a converter first. It also refused files with a byte-order mark, and blamed the wrong line when the replica refused a later batch.

## Decisions

**Check all, then save.** A foreign file is read twice, and a CSV file three times, since the first pass finds its columns' types. A mistake in the last row then changes nothing, and a repeated id is caught, where it would silently replace a record.
Only a 64-bit hash of each id is kept: 300,000 records were imported with a heap of 64 MB. Two different ids with one hash would be refused as a repeat, which for ten million records happens once in 370,000 files.
Tideline's own lines are still streamed, because scripts rely on that, and a batch may rightly name one record twice.

**Libraries.** FastCSV reads CSV, Jackson reads JSON and GeoJSON, MongoDB's `bson` reads dumps and Extended JSON, and Commons IO reads byte-order marks. None of them picks a separator or reads the framing of `mongodump --archive`, so those two are ours.

**One type for a CSV column.**

| option | why not |
|---|---|
| Everything is text. | `{"km": {"$gt": 10}}` would match nothing, with no error. |
| Each cell gets its own type. | The postcode 10115 becomes a number and 01067 text, so a query or a sort misses one. |
| The first rows decide. | The one leading zero is in row 80,000. |
| All rows decide. | Chosen. It costs a pass. Two files may still type one column differently, so the types are printed, and `--text` fixes one. |

A number keeps its digits, and never passes through a double. Whole numbers beyond 2^53 stay text: they are nearly always codes, and a JavaScript client would round them. In JSON and BSON the file has said that they are numbers, so they stay numbers.
`1.234` and `1,234` are settled by the column's other cells, then by the file's other columns. If neither tells, the import stops and asks. The exception is `1.234` in a file without semicolons, which is too common to ask about.
Dates stay as they are written, since `01/02/2026` cannot be settled. So do `(3)` and `3-`, which may be accountants' negatives, footnotes or grades. Such a cell makes its column text, which loses nothing.

**Encodings** are not guessed. A mark decides, or `--encoding`, or else UTF-8 with an error that says so. Token and certificate files without a mark are read as ISO 8859-1, as the replica already read tokens: only their comments can be other than ASCII, and a stricter rule would have stopped a working replica at its upgrade.

**The refused line** is found by mapping the number in the replica's message back to the input. A new member in the problem document would be cleaner, but the command must also work with replicas of 0.3.0.

## What variants of the samples showed

One sample each of CSV, a JSON array, JSON lines and GeoJSON was rewritten in 204 ways, as people and spreadsheets save files. No encoding, separator, line ending or decimal comma was misread. These were fixed:

- After `a, b, c`, each text kept a leading space. Spaces are now padding if the header has them too.
- A `.json` file that began with a comment was reported as bad CSV, because only its first character was looked at.
- An element of `features` with a misspelt type was imported as a plain object. It is now refused.
- Jackson's errors advised users to enable features of the parser.

Title rows above the header are refused, with the line. A last row of totals that has an id is imported as a record, and dates that a spreadsheet saved as day numbers are imported as numbers. Nothing in the file tells those from data.

## Speed

[`import-formats/time-imports`](import-formats/time-imports) makes fresh random records of six fields, imports them into a new replica, and compares every record of its export. All were right in every run.
The machine's 32 cores were shared with other work, so the wall times are rough. CPU time is the command's own.

| format | MB, large | 1,000 records, s | 300,000, first version, s | its CPU-s | 300,000, final, s | its CPU-s |
|---|---|---|---|---|---|---|
| Tideline's lines | 68 | 1.5 | 9.5 | 9.4 | 13.5 | 12.1 |
| CSV, commas | 31 | 1.7 | 11.7 | 14.1 | 17.4 | 12.6 |
| CSV, semicolons | 31 | 1.7 | 10.6 | 12.6 | 10.9 | 12.2 |
| JSON array | 50 | 1.5 | 9.5 | 12.8 | 9.2 | 13.4 |
| GeoJSON | 79 | 1.4 | 11.9 | 13.0 | 15.0 | 14.9 |
| `mongoexport` | 63 | 1.5 | 11.5 | 18.2 | 11.0 | 17.1 |
| BSON | 50 | 1.4 | 16.3 | 16.3 | 14.2 | 15.7 |

The small files and the first version ran at a load average of about 30, and the final version at over 60. So this table compares formats, and says nothing of versions. A small import is nearly all the start of the command: `get` took 1.1 s.

The replica saves a batch of 5,000 in about 0.09 s, so 5.4 s is the floor for 300,000 records with one batch at a time. The worst gap was that the command and the replica took turns. The command now reads the next batch while the last is being saved. Only one is ever on its way, so the order and `--skip` stay exact.
The versions below ran in turn, three times each, on 300,000 records:

| change | Tideline's lines, s | median | BSON, s | median |
|---|---|---|---|---|
| first version | 8.7, 9.4, 12.3 | 9.4 | 13.7, 14.0, 16.3 | 14.0 |
| reading while saving | 7.2, 6.7, 13.2 | 7.2 | 9.4, 10.9, 11.6 | 10.9 |
| and no regular expression on a request without surrogates | 8.3, 6.9, 8.5 | 8.3 | 9.8, 12.9, 11.4 | 11.4 |

The profile had put 7 to 12% of its samples in that expression, but skipping it saved neither wall time nor CPU, so that change was taken out again. It was a loop over `Character.isSurrogate` at the top of `Http.encodable`.
What is left above the floor is mostly the checking pass, which converts each record only to drop it. That was not worked on.

**A crash.** The replica was killed a third of the way into the large CSV file. The command said that 105,000 records were saved and that 5,000 more might be. The restarted replica had 105,000, and had 300,000 after the printed `--skip`.
