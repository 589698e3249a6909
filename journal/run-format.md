# The format of runs

## The problem

A train on 5 Mbit/s needs over four minutes for ten minutes of the fleet's writes, and no exact coding can save more than 30% of those bytes. Only sending fewer keys helps.
But a block has its writes in log order, so a depot would have to decode every block again for each train that wants some keys. A **run** is a stretch of log that has been sorted by key once, so that a range of keys can be copied out of it.

This entry covers the format alone, which is in `record/run`. [Sealing runs](sealing-runs.md) says how a depot uses it.

## The format

| part | contents |
|---|---|
| head | A version, the stretch, the dictionary's SHA-256, a line for each section, and a CRC-32C. |
| stretch | The map before the writes, each clock's count of writes, the new clocks, the highest stamp, and the period in which most writes were made. On a link the map is one byte, if the reader has it. |
| a section's line | Its first and last key, its count of writes, its length and its SHA-256. |
| section | About 1,000 writes of one collection, as main parts and history parts. It never splits a record. |
| part | The body of a block, with other columns for ids, tags and stamps. |
| dictionary | Up to 100 names, and the common words of each top-level field. |

## Options

**A codec of its own, or the block's.** A prototype had its own shapes, lists of replaced values and decoder. That would spell each rule of a legal write twice, and each later column, such as a counter, twice too.
So `BlockBody` now takes a `RowOrder`, which supplies only what differs. A part unpacks to a `DecodedBlock`, which the store's fold already reads, and users' names came with no new code. Blocks have the same bytes as before.

**Shapes in the dictionary.** The prototype kept them there, and failed on any write that its sample lacked. Here each part lists its shapes, and the dictionary only spares their spelling. Any write packs with any dictionary, and a test uses a dictionary that was learnt from other data.

**The size of a section, and the history.** These are bytes a write, for the same 1.8 million railway writes. Blocks took 9.10.

| | ten seconds | a minute | writes that a store applies | ns to decode them, for each write of the run |
|---|---|---|---|---|
| 250 writes | 9.41 | 9.09 | 77% | 368 |
| **1,000 writes** | **8.45** | **8.18** | **71%** | **337** |
| 4,000 writes | 7.90 | 7.75 | 70% | 293 |
| 1,000, with no history parts | 8.24 | 8.03 | 100% | 425 |

Sections of 4,000 save 5%. But a second of a 5% scope has only 1,500 writes, and its slice would decode four times as much at the ends of its ranges. So we kept 1,000. Readers take any size, so minute runs could use 4,000 if nothing comes to read them in place.
The history costs 2% in bytes, and spares a store 29% of the writes.

**Summaries of contended records** were in the design, and are left out. Only a replica that reads runs in place needs them, and that may never be built. A summary is also wrong under a mask, since it has the masked writes merged in.

**A last key for each section** was not in the design. Without it a slice cannot tell that a section ends inside a range, and the next section's first key may lie outside the scope.

## Figures

They come from `bin/tideline bench runs --shape SHAPE`, once each, with fresh seeds and 10 million assets. Every run and slice was decoded, and matched the generated writes by checksum.
The machine's load was about 100 on 32 cores, so trust the bytes, and take the times as rough. The dictionary was learnt from the ten seconds before, took 37 KB (74 with free text), and is not counted.

| shape | blocks, bytes a write | ten seconds | a minute | sorting, µs a write | joining | decoding |
|---|---|---|---|---|---|---|
| railway | 9.10 | 8.45 | 8.18 | 4.0 | 1.9 | 0.34 |
| lines | 9.69 | 8.70 | 8.39 | 4.2 | 1.8 | 0.33 |
| UUID ids | 21.1 | 20.8 | 20.0 | 6.0 | 2.1 | 0.34 |
| free text | 29.1 | 27.1 | 26.8 | 7.6 | 3.7 | 0.61 |
| all `keep` | 9.99 | 8.90 | 8.47 | 4.0 | 1.7 | 0.43 |
| nested | 13.0 | 12.3 | 11.9 | 5.3 | 2.0 | 0.33 |
| floats | 17.3 | 16.8 | 16.5 | 4.2 | 1.7 | 0.30 |
| append only | 11.1 | 10.1 | 10.0 | 4.4 | 1.5 | 0.51 |

| slices, with their heads | share of the writes | bytes a write | scaled up |
|---|---|---|---|
| twenty lines, from a minute run | 4.8% | 8.55 | 7.3 MB for ten minutes, or 12 s at 5 Mbit/s |
| twenty lines, from runs of ten seconds | 4.8% | 8.99 | 7.7 MB |
| twenty lines, from runs of a second | 5.8% | 10.2 | 143 kbit/s |
| two lines, from runs of a second | 0.8% | 16.5 | 33 kbit/s |

Nothing has been tuned. Sorting and joining would take a depot 18% of a core at the railway's rate.

## For whoever builds on it

- **The dictionary leaks words.** It is learnt from all records, so a replica that may see only some must get its slices with `Dictionary.EMPTY`, or with one learnt within its grant.
- **Live slices decode too often.** Cutting one from a run of a second took 3 to 4 ms in a cold JVM, since its end sections are decoded for each scope. For hundreds of scopes, keep that second's sorted rows, and give each scope's rows to a `RunBuilder`.
- **Users' names are spelt once in each part for each writer.** That was not measured, because the workload has no users. A part has hundreds of writers, so expect some bytes a write. The dictionary could keep each clock's usual users.
- **A reader does not check that each tag occurs once.** It checks that each lies in the stretch. The depot that signs a head must first compare the run with its blocks.
- **A signed head would cover the start map.** That ends the case in which a stolen train relays a write without its cause.
- Words inside nested values do not use the dictionary. Large bodies are tested, but were not measured.
- `Runs.sort` compares row objects. Joining does the same packing, and decodes too, in half the time, so sorting by the first bytes of each key should give most of the difference back.
