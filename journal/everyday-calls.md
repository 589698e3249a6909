# Everyday calls against other databases

After [scans on several cores](parallel-scans.md), the last 20 ids, an indexed top 20 and a filtered count were still 10 to 21 times as slow as PostgreSQL, on a loaded machine. The target is 2.

## What a call was made of

Our guess was that one request's fixed cost would explain the small calls. It is about a third. These are shares of the replica's CPU in an indexed top 20, among 2 million records with random ids, just after their import.

| part | share |
|---|---|
| 20 reads by id, each through 14 overlapping layers of files | 24% |
| the compiler, nine seconds into the load | 22% |
| the request's virtual thread and its waits, with parsing and planning | 16% |
| the index's segments | 12% |
| Netty and the socket | 8% |
| the index's own threads, which had nothing to do | 5% |
| writing JSON | 3% |

The one cause that all the reads shared was the layers. RocksDB merges them only at 128 files or 1 GB, which suits a catch-up, so a store that is loaded and then read stayed unmerged for ever. A seek opened 70 files and read a block from 14, and every row was a merge operand, which calls back into Java.

## Merging once readers have paid for it

| option | why it lost |
|---|---|
| a lower threshold | Every round rewrites the older rows, so [catch-ups and steady writes](long-backlogs.md) would pay, even where nobody reads. |
| merge whenever writes pause | Every train would rewrite up to a gigabyte in every tunnel. |
| a manual compaction of the whole range | It rewrites every level, and a stop would wait for it. |

So it is the ski-rental rule, as in LevelDB's compaction after wasted seeks. `ReadOverhead` charges each read for each unmerged file: 7 µs for a seek, 0.1 µs for a read by id and 10 ns for a row. Those figures are the profile's shares, scaled by eye to a quiet machine. Once the sum reaches the cost of a round, RocksDB's threshold falls to one file until the next flush.

The cost is 12 ns for each byte of the level below, and a quarter of that for the unmerged bytes, which would be merged some day anyway. Reads for writes and for snapshots are not charged. No round is started during a backlog, or without a gigabyte to spare beyond twice its size. One that has started does not stop for a backlog, just as an ordinary round does not.

## What each change gains

These ran on four cores of a machine whose load was between 60 and 170, where one build's CPU time varied by up to a factor of two. Each change is measured on top of those above it, among 2 million records. Pairs are two alternating rounds.

| change | measure | before | after |
|---|---|---|---|
| the early merge | CPU-seconds of a filtered count, not alternated | 10.0, 10.8 | 4.1 to 5.3 |
| a scan finds fields in place (`SurvivingFields`) | the same | 3.4, 3.3 | 3.5, 3.0 |
| | CPU-seconds of an unindexed top 20 | 3.4, 4.3 | 3.0, 3.1 |
| | decoding and matching, as a share of a count's profile | 41% | 17% |
| no wake-up of the index's thread, and no MD5 of its folder's name, for each query | CPU µs of an indexed top 20 | 1,522, 1,223 | 1,246, 897 |
| a long answer's head goes out with its first chunk | CPU µs of a page | 1,026, 1,062 | 1,024, 886 |
| a pool of readers in place of permits (`Readers`) | indexed top 20s a second | 3,610, 3,580 | 4,730, 3,850 |
| | pages a second | 3,680, 3,620 | 5,250, 3,620 |
| one generator for a batch's lines, and a cheaper check of names | the command's CPU-seconds for 600,000 records | 13.4, 16.6 | 13.5, 14.1 |
| a descending walk does not seek its span's start | | not timed | |
| queries in the start-up cache's rehearsal | the first calls for the last 20 ids, in ms, in the quiet runs below | 4.5 | 4.7 |

The head, the generator and the rehearsal show no clear gain. An earlier page says that the index's thread was no longer woken for every query. That was wrong: the test compared two states by identity, and every read makes a new one.

With permits, the replica used under three of its four cores. A permit stood idle while two threads were woken.

## All together, on a quiet machine

[The benchmarks](../BENCHMARKS.md#everyday-calls) give the method and the other databases' figures. The two builds ran in turn, on a million records, and the later also has unrelated changes.

| | `df9984c0` | `697aee12` | times as slow as the better server, before and after |
|---|---|---|---|
| import, s | 28.9, 26.4, 27.4 | 28.9, 25.9, 25.8 | 3.5, 3.3 |
| count everything, first, ms | 694, 625, 589 | **1,019, 681, 945** | 5.7, 8.9 |
| filtered count, next | 772, 602, 816 | 436, 365, 441 | 5.3, 2.7 |
| the same, later | 649, 629, 627 | 306, 387, 401 | 3.3, 2.1 |
| unindexed top 20, later | 583, 686, 617 | 314, 289, 405 | 4.0, 2.0 |
| the last 20 ids, first calls | 4.5, 5.5, 4.0 | 4.7, 5.0, 4.2 | 5.1, 4.9 |
| the same when warm, a second | 1,099, 874, 1,146 | 1,306, 1,341, 1,474 | 3.9, 3.3 |
| pages a second | 2,891, 2,560, 3,043 | 5,205, 4,762, 4,654 | 2.1, 1.3 |
| indexed top 20s a second | 3,684, 3,469, 4,007 | 6,596, 7,544, 6,558 | 5.2, 3.1 |
| patches a second, 1 client | 655, 448, 601 | 618, 623, 510 | 3.7, 3.8 |
| patches a second, 16 clients | 5,266, 4,390, 4,727 | 5,571, 5,544, 4,825 | 3.0, 2.7 |

**The first counts got slower**, because the merge that they start runs beside them. Also, the earlier ratios of 10 to 21 came from a loaded machine and 5 million records, so most of the fall from those is not these changes' doing.

Another shape had 250,000 puts of 33 numeric fields under three runs of ascending ids, and 125,000 patches. On the loaded machine, in two alternating rounds, a filtered count fell from 1.17 and 1.21 CPU-seconds to 0.88 and 0.91. Pages rose from 1,700 and 1,840 a second to 2,840 and 3,040, and indexed top 20s from 2,360 and 2,790 to 5,670 and 5,360.

A catch-up of 3 million writes took 6.6, 9.3, 7.9 and 7.9 s with these changes, and 6.5, 11.8, 9.4 and 6.3 s at the commit before them, in turn at a load of 120 to 160. That shows no cost, and could not show a small one. Against `df9984c0`, while the load rose from 34 to 111, `697aee12` took 6.0, 6.2 and 6.2 s against 4.4, 4.7 and 6.7. That gap is unexplained, and wants a quiet machine.

## What limits each miss

- **Unindexed queries, 2.0 to 3.4.** Once the files are merged, 56% of a count is RocksDB's iterator: a `pread`, a checksum and LZ4 for each 8 KB block, and four JNI calls for each row. Matching is 17%. PostgreSQL reads uncompressed pages in its own memory. Stepping through many rows in one native call would need C++ of our own. At 5 million records the merge lasts longer, so more of the first scans run beside it.
- **The last 20 ids, 3.3 warm and 4.9 cold.** The query goes to the store three times: backwards to find where to start, forwards to match, and once more for each record that it returns. A lone client also waits for four hand-overs between threads, where PostgreSQL has none: a read by id, with two, already takes 0.28 ms against 0.17. We suppose that the first calls are interpreted, and did not profile them.
- **An indexed top 20, 3.1.** It is now 32% reads by id, 28% the index, and 27% HTTP and hand-overs. The index makes a `pread` or two in every segment, and one for each id. A cache of rows or of index blocks would hold all 8,000 records that this benchmark asks for, but a live replica's would be emptied every few seconds, so we built neither. One sorted table for the whole index would be a new format.
- **Durable writes, 3.8 and 2.7.** A lone patch takes 1.6 ms, and [its four syncs](syncs-of-a-commit.md) took about 1 ms on another machine's disk. The rest was not profiled on a quiet disk. Fewer syncs need a new format.
- **`wait_for=peer`, 6.1 ms.** It is two such commits in turn, and [the messages between them](waking-clients.md). Those explain about 3.5 ms, and we have not traced the rest. This probe also pauses between writes, and runs on two new processes.
- **A live query, 3.2 ms.** That is one commit and then the query. A feed, at 2.7, meets the target.
- **Import, 3.3.** Its stages run in turn. Of the wall time, 20% is the pass that checks the file, 9% the command's sending, 42% the commit lane, and most of the rest the replica's receiving and parsing. In the lane, 38% is preparing, mostly looking up records that do not exist yet, 25% encoding and 22% the log and outbox. The lane alone is almost the whole allowance. A second batch in flight could hide a third, but a refusal would then leave saved records beyond `--skip`, and an append-only collection would refuse those when the import resumed.
