# Restructuring for a newcomer

**The problem.** The code had grown by half in a day. A stranger who added a protocol message was misled by five names on the way. The ten packages of `sync` formed one cycle, as did fifteen classes of its `link` package.
Three records (`Parts`, `Source` and `Sink`) let any part reach any other, and thirteen class names were used twice or more.

**How we kept behaviour the same.** Names and places were changed by the compiler's own resolution of symbols, and not by searching text. After each step we ran `simulate --seed 1 --seeds 300` and
`simulate --store --seed 1 --seeds 40`. They took 9,057,004 and 1,509,194 steps at `baa3f42`, before the first step, and exactly as many after the last. A single message or timer out of order would change those figures.
That proof does not reach `server` or `lab`, which have only their tests. Three unreleased files changed their bytes, and `/metrics` now writes `1.0` for `1`.

## It did not get shorter

We meant to take out 2,000 lines. **It grew by 1,200.**

| lines of main code | at `baa3f42` | afterwards |
|---|---|---|
| all | 78,089 | 79,287 |
| without imports, blank lines and packages' descriptions | 60,546 | 60,409 |

The estimate came from reading, and took for copies some things that only looked alike. Where there really were copies, the shared class cost nearly as much as they had. Removing the second rig and three benchmarks saved about 600 lines,
and explicit phases and arguments in `sync` cost about as many. The rest is imports, since there are twice as many packages. That also made about a thousand classes and members public, which is a real loss.

## Names and packages

About 300 classes were renamed or moved, and a *removal* is now a *tombstone* everywhere but in this journal. We followed the reader's map, except here:

| the map said | we chose | why |
|---|---|---|
| `ReadSnapshot` for RocksDB's snapshot | `DiskView` | A snapshot is already what a replica sends. |
| `store.blob` | in `store.rocks` | A blob is read through a disk view, which finds blobs in its rows. |
| `Disk` and the workers in `base` | the workers stay in `store.work` | They come from the `StoreHost`, which also makes RocksDB's options. |
| `delta` and `snapshot` in `sync` | those, and `catchup` and `stream` | `Inbound` and `Outbound` choose between the two, and so belong to neither. |
| no two classes with one name | the Java client keeps its `Tag`, `Edit` and `Query` | It depends on nothing, and each means what the server's does. |
| fold protocol 3's messages into protocol 2's | not done | `9e0b540` is released. |
| end long reads early, with short pages | not done | It would change the API. |

## The protocol

- `Link`, `Outbound` and `SnapshotSender` have sealed phases, and `DeltaSender` an enum in place of three flags. Both senders extend `StreamSender`, which has the window, the lease and the place in the queue.
- Each part now names what it needs in its constructor, and calls upward only through a small interface that it declares itself. Some constructors have eight or ten arguments. We prefer that to a locator, since it shows what was true all along.
- `InvariantChecker` holds the maps to the architecture's invariants twice a second, and a call from off the loop stops the replica.

## Files, caches and records

`base` now has one `ChecksummedFile` (five users), one `WeightedCache` (four), one `FramedFile` (two), one folder helper and one SHA-256. Only `EntryScanner` and `EntryStream` parse entries. `record.merge` became three packages without a cycle: `entry`, `large` and `merge`. `NativeTricksTest` fences four native tricks, and each case failed when its trick was disabled.

Agrona replaced `Longs` and the inside of `LongTable`, and needs no JVM flags. These are the train's CPU-seconds in `bench catch-up --writes 9000000`, seeds 7701 to 7706, alternated on a busy shared machine (7 cores for three seeds, then 12):

| build | CPU-seconds | median |
|---|---|---|
| before the restructuring of the core | 11.9, 17.4, 16.0, 15.8, 15.6, 12.9 | 15.7 |
| that, with Agrona | 13.5, 13.3, 16.1, 13.2, 11.5, 15.9 | 13.4 |
| restructured, without Agrona (last three seeds) | 11.5, 12.2, 12.5 | 12.2 |

The noise exceeds the differences, so this shows no slowdown, and no gain.

Declined:
- `SpooledChunks` and `PageFiles` have no frames. Their offsets and checksums live elsewhere.
- `PayloadPrefixes` also evicts by age and by peer.
- A `DutyCycle` would join one token bucket to two one-line rests.
- The three cutters differ: one grows its parts, one copies, and one only records extents. The paging loops share `MissingEntries`, and differ in when a page ends.
- Row cursors still ask whether a row is inline, so that the hot path makes no object for each row. All else goes through `StoredRecord`, which `LayeringTest` enforces.
- `MergeModelTest` shares its model with three tests of the store. Moving it needs a test jar or a cycle of modules.
- Rescanning in rotation would save about 25 lines, and lose a tested behaviour: hot shards are read more often.

## The harnesses

**Removed.** `bench evening` was a second multi-host rig. The rig now starts from a recorded history (`gaps` in a scenario, and `--history`), and the evening is `scenarios/evening-real-data.rig`, under the rig's checks of the promises. It has run only at a tiny size, on one host. It no longer gives the clients' p99 or the time to first data. `bench blocks`, `residue` and `remote-train` each served one past decision. `accebff` is the last commit with these four. The benchmarks, the demo and the tests' small fleet now start replicas through `LocalFleet`, and the demo paces its load with the benchmarks' `FixedRateCalls`.

**Layout.** The simulator has six packages, and `lab.bench` nine, beside `measure`, `prepare` and `oracle`. About fifty classes got plain names.

**Figures.** We aimed to remove 2,000 lines. The removals took out about 600, and the new packages' imports and descriptions put most back: `lab` went from 14,910 lines to 14,632, and `simulator` from 6,329 to 6,488.

**Declined.**
- `catch-up` and `snapshot` are not presets of `gaps`. An archive is cut into whole minutes, and they need exact counts of writes, restarts and a history that continues live. The merge would change a workload that is timed against older commits. Both already share the encoder and the folder writer.
- The rig takes percentiles from its record afterwards, and the benchmarks from a live histogram.
- `BareClient` exists because the JDK's client is the bottleneck flat out, and `RawRequest` sends what no client would.

**Found.** `bench verdicts` could not finish, because the stub train threw away the writes that it was waiting for. A test now runs it.

## A second step

The first step left four things undone, and a second, from `48d9b04` to `0d42c13`, did them. The two simulations took 9,347,429 and 1,486,307 steps before it, and exactly as many after.

- `Handshake` came out of `Link`, and `OwnAnnouncements` out of `Session`. No file of main code now has 400 lines.
- Outside `record.large`, a large record is only a `StoredRecord`.
- All live load comes from one `LoadGenerator`, and all made-up histories from one `HistoryBuilder`. The generator sends in order for the rig, whose checks need that, and with overlapping calls for the benchmarks, so that a stall counts against every call.
- Code that nothing called was removed, with three options of the lab.

It did not make the code shorter either: the main code went from 82,405 lines to 82,546. Catch-up is no slower. These are `bench catch-up --no-digest`, run alternately on a quiet machine of 32 cores. The later commits also have [another change](waiting-for-a-core.md) and some mends.

| sitting | build | seconds to current, every run | median |
|---|---|---|---|
| first | `67d9527`, before | 6.45 / 6.91 / 6.78 / 7.31 / 5.91 | 6.78 |
| | `0d42c13`, after | 6.70 / 8.25 / 7.85 / 6.23 / 7.09 | 7.09 |
| second | `67d9527`, before | 6.97 / 6.98 / 6.27 / 6.64 / 6.35 / 6.82 / 6.57 | 6.64 |
| | `ef14152`, after | 6.60 / 6.79 / 6.93 / 6.55 / 6.45 / 6.69 / 6.63 | 6.63 |
| | the same, without that other change, as it is now | 6.72 / 7.98 / 6.60 / 6.74 / 6.78 / 6.47 / 6.63 | 6.72 |

## What stays hand-written

Metrics now use the Prometheus library. For the rest:

| what | why no library |
|---|---|
| CORS, keep-alive and `100 Continue` | Netty's handlers answer on its own thread. Our answers come in order from the connection's virtual thread, so theirs could overtake one. And a body must not be invited before its token is checked and there is memory for it. |
| `RequestDecoder` | It is Netty's, with a bound on how many objects a few bytes can become. |
| `WeightedCache` | Caffeine evicts on its own threads and by chance, and a seed must replay exactly. |
| the JSON scanner | Numbers must keep their spelling. |
| the column codecs | They are where the 9 bytes a write come from. |

## The JVM's flags

They moved from the launcher to `bin/jvm`, each with its reason. Those for memory were measured [before](process.md). We took the others out a group at a time, in `bench catch-up --no-digest` at `261e25f`, on a quiet machine.

| | seconds | the train's write p99, ms | verdict |
|---|---|---|---|
| `0424b4a` | 6.57 / 7.06 / 7.07 | 28 / 23 / 23 | |
| all flags | 6.44 / 7.01 / 7.43 | 31 / 30 / 32 | |
| without the four limits on inlining and loops | 7.90 / 7.91 / 7.93 | 50 / 31 / 38 | kept |
| without the region size and the fixed threshold for marking | 6.84 / 6.86 / 7.72 | 54 / 38 / 34 | kept, for the p99 |
| without compact object headers | 6.77 / 7.08 / 7.79 | 28 / 33 / 35 | no gain here; kept, since the heap's shares were measured with it |
| with class unloading | 6.87 / 6.94 / 7.84 | 34 / 38 / 31 | **no gain, so the flag went** |
| without `CICompilerCount=4` | 6.51 / 6.58 / 6.62 | 26 / 30 / 27 | **no gain, so the flag went** |
