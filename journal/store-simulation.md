# The shipped store under seeded faults

**The problem.** Two outside checks found three ways to bring a deleted record back, and one way for a sweep to stop a replica. The simulator had passed
200,000 seeds, but it put a stand-in in the store's place. So the stager, the join, prepared bands, the sweeper, blobs and salvage had never run under a fault, and all four were there.

## What to build

| option | verdict |
|---|---|
| A second harness around the store alone, which plays `sync`'s part | Quick, but the spool, the floor and salvage are in `sync`. It would test our idea of what `sync` does. |
| Real processes with small thresholds | They never repeat a failure, and cannot stop a sweep between two lines. |
| **The shipped store under the simulator's real `sync`** | Chosen. Every audit that the simulator has applies at once. |

`bin/tideline simulate --store` runs it. A seed takes about three CPU-seconds, against some hundredths with the stand-in, so both kinds stay.

- **Threads, time and chance** come from a `StoreHost`. In the simulator a pool runs each job at once. A background task is a coroutine, which stops for a random time wherever it takes a lock or begins a file.
- **RocksDB is real**, in a folder in memory, and compacts only the files that the seed picks. A full disk or a power cut strikes as a file is begun. While the disk is limited, RocksDB itself refuses compactions.
- **Thresholds** are shrunken, so that a row of 300 bytes is a blob and a few records are a shard. Passing some thirty sizes through every constructor would have buried the code, and hot loops want constants.
  So `Thresholds` chooses once for the process, and the suite runs this simulation in a process of its own.
- **The oracle** is a replica that merges the same writes in order and never reclaims. After every ingest, each record is read by key and by scan. Views that stay open for seconds are checked too, and
  random queries, page by page, are held against a scan of the oracle.
- **Two more faults**: sixteen bytes of the log are zeroed, and a cached or index file is deleted or has a bit flipped.

A seed replays exactly, which `StoreRunIT` checks. The command fails if a thousand seeds leave a milestone unreached.

## Reaching a path is not finding its fault

The first version reached nearly every milestone in 200 seeds and passed 4,400. Then we took the four mends out, and it found **only one of the four** in about a thousand seeds each.
Counting how often each step of a fault happened showed why.

| what was missing | what we changed |
|---|---|
| At this scale a prepared snapshot nearly always lost on cost: 5 of 170 installs. | The estimate is often made wrong on purpose. |
| Each step read the busiest shard again, so no band held a value whose tombstone was in another. | Some depots have no CPU time for that. |
| A sweep straddled an install in one seed of fifteen. | One task of a train often waits, between its read and its write, for the next install. |
| A value that came back was soon overwritten, since a few records took all the writes. | Records come and go as in a queue, and old ones are deleted. |
| Each fault needs five or six things at once. | A seed picks an *emphasis*: prepared snapshots, joins, salvage or none. |

Deleting old records mattered most for the sweep: its fault was missed in over 100 seeds that emphasised joins, and then found twice in the next 17.

That was still not enough. When we came to measure it, the faults of half a shard and of salvage were each missed in over 200 fresh seeds. So we looked again, with one emphasis at a time.

| fault | what was missing | what we changed | found in the seeds with that emphasis |
|---|---|---|---|
| salvage | A log was damaged anywhere and at any time, so unsent writes seldom lay behind the gap. | A train is cut off, writes, and has its log damaged, mostly near the end. | 4 of 100 |
| half a shard | The fault needs the reclaimed map to pass the train's map between two connections, but not the snapshot's. | Both absences are about as long as a tombstone is kept. | 0 of 100 |
| | Most cuts fell inside a shard's first band. | Cuts fall just after a band ends. | 0 of 100 |
| | A "slow" depot could still afford to read its shards again, and the timetable sent trains away in mid-transfer. | It never can, and a train leaves only once it is current. | 1 of 100 |
| | We guessed that the second absence was too short. That was wrong. | It is a little longer. | 1 of 130 |
| | A record lived so long that its value and its delete were seldom both inside that window. | Records are made and deleted within seconds. | 4 of 130 |

## Results

We drew one fresh first seed, 444854239822, and ran on from it with the ordinary mixture of emphases: once for each planted bug, until it had been found three times, and once with nothing planted.
The code was that of `adbd182`, without `8bc203d`, a change to index scans.

| the mend that was taken out | found at the nth seed | seeds to a finding |
|---|---|---|
| Half a shard stays staged (`store-keeps-half-a-shard`) | 333, 390, 583 | 194 |
| A sweep undoes a join (`store-sweep-undoes-join`) | 129, 173, 315 | 105 |
| Salvage jumps a gap (`store-salvage-jumps-gap`) | 31, 92, 206 | 69 |
| A compaction that is refused for lack of room (`store-compaction-refused`) | 8, 25, 76 | 25 |

All twelve of those seeds pass with nothing planted. The first two bugs show as a read that finds what was deleted, and the third as a write that is shown without one that it followed.
The fourth no longer ends the process even when planted, since no background work can, so it shows as a task that fails for no reason that the store knows.

This shows that the simulation can find such faults. It does not show that it would have found them unprompted, because we aimed it while knowing the answers.

**With nothing planted, 1,499 of 1,500 seeds passed,** in 2.9 CPU-seconds each, and with 2.9 GB resident for three threads. No seed gave a wrong read or lost a write. The failure is described below.

    bin/tideline simulate --store --seed 444854239822 --seeds 1500 --failures 20

Before the last round of aiming, 3 of about 900 seeds failed in the simulator's own code, which assumed that a replica always starts at the first attempt. One that must throw its store away does not.

## What it found

- **An indexed query missed records** (seed 2, in its first minute with the indexes). A slice of a build killed every row in its range, including those that were dead already. The rule that guards merges against
  concurrent writes then took the new rows for stale copies.
- **A salvaged write stayed unsent for good**, if the peer had it already and its copy came second. The log could then never be truncated past it.
- **A train that was not current a minute after healing** (seed 444854240851, above). Links carried 20 KB a second. Its depot first spent 33 s on a snapshot of its own. The train's transfer then went on from an
  interrupted one, and so needed a second pass. But the first pass took 16 s, and tombstones were kept for only 15, so the transfer was rightly thrown away, and the next had not ended in time.
  A depot now puts off reclaiming while it is sending a snapshot, by up to half of `--reclaim-after` or 30 s. The check was not loosened.

It missed one of our own half-mends. Freeing the space of deleted blobs passed its unit test, but with real processes the store stayed at 307 MB, because a round of the blob compactor usually
deletes the chunks before the sweeper comes. `DeletionCompactor` now counts both, and the same run falls to 116 MB. The simulation checks what is read, and not how much space is used.

That mend had a race too, which made its unit test time out on two cores in 3 runs of 25. We first suspected our own count of deleted bytes. But in the runs that failed, the folder held 21.7 MB, which was the compaction's 19.3 MB of
input *and* its 2.4 MB of output. RocksDB deletes the inputs as a compaction ends, unless a read still pins them, and then it does not look again until the next one. The store now makes it look, a second later
and once a minute (`1a81b0a`). In 60 more runs the inputs were left behind 9 times, and were freed each time. The simulation cannot see this, as it runs one thread at a time.

## The mend for half a shard

The rule is that no staged file holds a part of a row, since the part could have a value and the rest its tombstone. We considered three ways.

| option | verdict |
|---|---|
| Throw the transfer away if a whole snapshot follows a cut one | A train that is often cut off inside a long row might never finish. |
| Withdraw the files beyond the key reached | The message that names that key can be lost, and a file's last key is unknown once it is cached. |
| **Put the pages by on disk until their rows are whole** | Chosen. It costs one more write of the packed pages, and only for a shard too large for one merge or a row longer than a page. |

## Twenty thousand seeds

We ran `simulate --store` on the 20,000 seeds from 820500000000, at `c01ce2f`, in sixteen slices. The only later change to shipped code is in how long values are sorted.

| outcome | seeds |
|---|---|
| clean | 19,994 |
| a wrong read, a lost write, or a deleted record that came back | 0 |
| not current within a minute under load, and converged once writes stopped | **6** |

The six are 820500001678, 820500003737, 820500009118, 820500012873, 820500017697 and 820500019311. We have not read them, and have not loosened the check.

With each of the four mends taken out of the same code, that range found fault 1 at its 130th seed, fault 2 at its 52nd, fault 3 at its 138th and fault 11 at its 37th.

An earlier run of about 2,600 seeds had three such failures, which we did read. One was a clone that moved its twin's lease, and leases are now held by processes. In the other two, a train had writes that it could pass on only as a snapshot.
Its depot's install then forced one on the next depot, and that on its trains, each taking 10 to 20 s of a very slow link. The next section is about that chain.

## Shortening a chain of snapshots

`f0c39d3` has three mends behind switches that take effect only at the moment of healing, so each meets the same fleet. `77209c2` removed the switches. By then other changes had moved the six seeds, and none failed any more,
but they are still hard cases. Each cell is over those six, run once.

| | seconds until all are current, mean | worst | scans, mean |
|---|---|---|---|
| no mend | 40.7 | 53.6 | 21 |
| A snapshot is finished, even if its source installs another. | 36.6 | 44.9 | 15 |
| A depot serves no snapshot while it expects one itself. | 50.6 | 60.0 | 11 |
| A train's only copies go before a fellow depot's snapshot. | 39.4 | 52.9 | 20 |
| **the first and the third (kept)** | **30.7** | **45.5** | 14 |
| all three | 41.6 | 56.1 | 10 |

Waiting saves the most scans, and costs the most time, since the links stand idle meanwhile.
