# Measuring long gaps at full size

**The problem.** Six gaps, two link rates and several faults all need the same thing: a depot with nine hours of history behind 100 million assets, and a
train that left it at some point. Making up that history takes over five minutes on 32 cores. A store is 17 to 24 GB, and the machine has 80.
The evening return needs 42 such folders, each from a different moment, on machines with 4 cores and 32 GB of disk.

## Record once, replay everywhere

| way to get the folders | why not, or what it cost |
|---|---|
| Copy the depot's folder at each departure, linking its files, as the older benchmarks do | Compaction rewrites every file between departures, so the links soon share nothing. Seven stores do not fit. |
| Let each machine make up the history from the seed | A write costs 2.3 µs to make up, beside about 2 to apply. That doubles the time for which 170 cores are held. |
| Copy finished folders between machines | Only a few departures could be kept, and trains with equal maps can share one snapshot, which would flatter the depot. |
| **Record the history as encoded blocks, and replay a prefix of it** | 11 to 13 GB. A train's folder takes 1 to 12 minutes on 4 cores. |

We built only the last. `bench gaps` runs the longest gap first, and moves one train's folder forward from each departure to the next. Each trial runs in
copies that link to the large files, so every trial starts from the same bytes. A folder can be built while the history is still being recorded.

With fewer assets the write rate and the link shrink in proportion, and the history still spans nine hours. A transfer then takes about as long as at full size,
so the 45-second rule decides as it would there. That reproduces bytes and decisions at a hundredth of the size, but not a shortage of CPU.

## What went wrong

- **The first rehearsal filled four of five disks.** A replay outruns compaction, so a store that should have settled at about 17 GB passed 23 on the way. A replay now waits for compaction
  once it has used a third of the room that was free when it last did. Even so 58 million assets came within 1.3 GB of the limit, so we gave up the 70 that we had planned.
- **We guessed that one web server could feed 85 machines.** It sent 200 MB/s, and they need 600 GB. Ten mirrors did it.
- **A time limit of our own ended a full-size preparation just short of its end**, and that run gave no figures. With the depot's prepared snapshots it takes 10 to 14 minutes, where it had taken 8.
- **Linked copies hold on to disk.** A train that takes 644 million writes one by one rewrites its whole store, while the folder that it was copied from keeps the old files. That filled the machine's 80 GB
  in the first full-size run with `--catch-up exact`. With `--one-departure` that trial now deletes the folder that it was copied from, and `--history` can keep the history in memory. The second run finished with 5 GB free.
- **Faults spaced by bytes began before the switch to compacted**, so they measured the delta. They now wait for it, and `--early-faults` is the old way.
- **A depot's cost while no train returns is a poor baseline.** In the rehearsal it was higher than its cost during the returns, we think because a depot that has just started is compiling and
  compacting. So the published figure counts all that the depot did.

## The rule that counts the train's cores, at full size

The old rule left 90 minutes as a delta, which took 48 to 80 s. We ran seven gaps at `62efa03`, and [all were under 46 s](benchmark-history.md#time-and-bytes-against-the-length-of-the-outage).
Preparing took 11 minutes, the seven trials 13, and the exact one 5.

    bin/tideline bench gaps --assets 100000000 --keep kept --history /dev/shm/history --one-departure --no-digest --gaps 6h,3h,120m,90m,75m,60m,30m

| gap | the limit that the depot named | its forecast for the rest, write by write, s | compacted, s | writes that came one by one, millions | longest pause on the link, s |
|---|---|---|---|---|---|
| 3 hours | not kept | | | 10.8 | 8.1 |
| 2 hours | the link, at 332 Mbit/s | 74 | 27 | 8.9 | 5.2 |
| 90 minutes | the link, at 303 Mbit/s | 54 | 23 | 19.5 | 5.4 |
| 75 minutes | the cores, at 201 Mbit/s | 57 | 28 | 20.6 | 3.7 |

We matched those lines of the log to the trials by their times. The forecasts for a compacted transfer were about right.

- **The time does not rise with the gap.** An hour takes 39 s and 75 minutes take 29, because the customer wants every write wherever that takes under 45 s.
- **The link stands idle for 4 to 8 s near the end of a compacted transfer.** The train's cores are full throughout, so we take it that they are still merging what has come. Three hours took 44.8 s, where an earlier commit took 38.2. With one run of each we cannot say whether that is the code or the machine.
- **A rehearsal at a hundredth cannot try this rule,** since its cores are never the limit. It also made six hours look like a compacted transfer. At full size the log no longer reached back that far, and it was a snapshot.

## What the benchmarks flatter

- A train's folder has no log from before it left, and no compaction is due in any folder.
- Two depots are built from the same history, so their logs are in the same order and their prepared snapshots begin alike.
- The writes that go on during a trial come under one or two writers' tags. Only the history has 2,400.
- The page cache holds most of a store on the 32-core machine. It does not on the evening's machines.
- The link's proxy loses no packets.

Against that, every replica's JVM is new, and in the evening the benchmark's own process shares each train's four cores.
