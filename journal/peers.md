# Release 0.4.0 beside its peers and its own past

Every run is here, the failed ones too. Each sitting had a fresh 32-core AMD EPYC virtual machine with 128 GB that ran nothing else, on a shared host. Compare within a sitting. Commands follow `bin/tideline bench`.

## Other databases

At `5fe96947`, in turn, for three rounds. The replica had four cores, and every link went through the same proxy. Tarantool 2.6 and PostgreSQL 15 came from Debian, and CouchDB 3.3.1 from conda-forge:

    micromamba create -y -p /tmp/couch -c conda-forge couchdb     # then --home /tmp/couch/lib/couchdb

A cell has seconds / link bytes a write / the source's CPU-seconds / the replica's CPU-seconds. The 900,000 writes leave about 616,000 records.

| `--writes` | command | round 1 | round 2 | round 3 |
|---|---|---|---|---|
| 900,000 | `catch-up` | 1.47 / 9.08 / 4.18 / 5.12 | 1.16 / 9.05 / 3.49 / 3.97 | 1.24 / 9.11 / 3.85 / 4.11 |
| | `tarantool` | 5.65 / 100 / 5.64 / 4.77 | 6.78 / 100 / 6.71 / 5.67 | 6.04 / 101 / 6.02 / 5.38 |
| | `postgres-replica` | 2.25 / 277 / 0.23 / 2.99 | 2.29 / 278 / 0.28 / 2.46 | 1.66 / 277 / 0.22 / 1.78 |
| | `postgres-replica --logical` | 11.1 / 133 / 7.35 / 11.2 | 11.0 / 134 / 6.97 / 10.9 | 10.3 / 134 / 7.35 / 10.0 |
| | `couchdb` | 127 / 414 / 337 / 353 | 122 / 415 / 324 / 344, **failed its check** | 118 / 414 / 316 / 334, **failed its check** |
| 18,000,000 | `catch-up` | 7.57 / 9.31 / 14.2 / 28.6 | 7.42 / 9.32 / 13.2 / 28.7 | 7.20 / 9.31 / 15.0 / 27.7 |
| | `postgres-replica` | 36.6 / 245 / 3.43 / 40.1 | 36.1 / 243 / 3.20 / 39.2 | 34.5 / 244 / 3.01 / 37.8 |

PostgreSQL's standby wins on CPU. With both ends added, it takes 2.7 CPU-seconds against Tideline's 8.0 on the small backlog, and the two are level on the large one, at about 42. Tideline wins on time and on bytes at both sizes.
The comments in `lab.bench.peers` say where each peer's job is easier.

## CouchDB's two failed checks

In rounds 2 and 3 the source's checksum differed from the replica's. The messages were not kept. Our checksum read one long `_all_docs` stream and ignored every line that was no row, so we guessed that CouchDB had cut the listing short.

That guess was wrong. Three more runs shared one machine, and each took both the old checksum and one that read pages and parsed them strictly. Two failed again, by both checksums, with equal counts of documents. CouchDB reported no failed writes.

| seconds / bytes / CPU-seconds, as above | documents on each side | checksums |
|---|---|---|
| 149 / 414 / 347 / 386 | 617,110 | **differ** |
| 149 / 413 / 349 / 379 | 614,842 | equal |
| 149 / 414 / 355 / 380 | 616,748 | **differ** |

The check now compares the documents themselves, and shows the first pair that differs. Three more runs with it, at `91f36d4f`, gave no result: the host was busy, and our own limit of 320 s ended them.

Four runs of 450,000 writes then shared one machine, at `8ba1c63f`.

| seconds / bytes / CPU-seconds | check |
|---|---|
| 68.9 / 431 / 129 / 164 | passed |
| 63.9 / 432 / 124 / 160 | passed |
| 66.6 / 431 / 125 / 162 | **`D0000162408` differs** |
| 65.6 / 432 / 129 / 162 | **`D0000879444` differs** |

So the differences are real, and the checksum was right. Each document had the same revision on both sides, but the replica's note had control characters in it. This is from the first:

    source:  evtmhinaeb evtmhinaebaeb lhinaebaeb lhr wobapgmd
    replica: evtmhinaeb evtmhinaeb\u0019Mh\u0002mhinaeb\u0019Mh\u0002mmb\u0000\u0015...

In both, the damage starts after a repeated word of ten letters, and the source's text looks garbled at the same place. That suggests a bad overlapping copy in this build's Snappy decompression, rather than our proxy.
We could not confirm it. [A script](couchdb-reads-back.py) saved 3,000 notes with repeated words in one CouchDB, on another machine, and all came back whole, with Snappy and without. An earlier form of it, with random notes from 50 words, also found nothing.
The next things to try are the benchmark with `file_compression = none`, and Apache's own build. In all, six of the ten runs that reached their check failed it.

## Against release 0.3.0

`catch-up --no-digest` and `local-writes --seconds 6 --no-digest`, with the commits in turn. Every run passed its check.

| figure | `2329f324` | `30ee488f` |
|---|---|---|
| seconds to current | 8.64, 6.94, 8.90 | 8.60, 10.0, 10.4 |
| seconds until its own writes are safe | 0.59, 0.70, 0.75 | 0.57, 0.62, 0.91 |
| the train's CPU-seconds | 33.5, 25.9, 34.4 | 33.4, 38.5, 39.7 |
| the depot's CPU-seconds | 13.1, 10.3, 12.7 | 17.8, 19.0, 19.8 |
| the train's write p99, ms | 90.4, 37.9, 51.9 | 52.5, 72.0, 75.4 |
| the train's read p99, ms | 19.8, 18.1, 22.3 | 18.3, 21.1, 24.5 |
| the depot's batch p99, ms | 36.2, 23.2, 40.9 | 33.4, 39.7, 45.0 |
| the train's peak MB | 1,693, 1,718, 1,458 | 1,730, 1,595, 1,609 |
| the depot's peak MB | 907, 908, 906 | 1,009, 961, 903 |
| link bytes a write | 9.27, 9.28, 9.27 | 9.30, 9.31, 9.30 |
| single writes a second | 18,300, 22,913, 16,850 | 16,823, 13,493, 13,819 |
| their p99, ms | 9.2, 7.3, 10.1 | 10.1, 11.5, 10.3 |
| batched writes a second | 254,666, 296,166, 217,166 | 185,333, 183,000, 207,500 |
| a batch's p99, ms | 60.3, 56.5, 66.1 | 98.6, 88.2, 71.4 |
| CPU-seconds that the host withheld | 5.2, 0.4, 11.4 | 3.1, 19.3, 10.9 |

The ranges of the catch-up's time overlap, and the host favoured the old commit in the second pair. The ranges of the depot's CPU and of both rates of writes do not overlap.
[The earlier comparison](cost-of-custody.md) had batches within the noise.

## Against 2e55040

The same commands, in turn. The old commit has no `--no-digest`. Every run passed its check.

| figure | `2e55040` | `91f36d4f` |
|---|---|---|
| seconds to current | 14.8, 13.1, 13.3 | 7.74, 10.1, 7.36 |
| seconds until its own writes are safe | 1.28, 1.39, 1.57 | 0.71, 0.64, 0.50 |
| the train's CPU-seconds | 54.6, 48.4, 48.5 | 29.7, 39.2, 28.5 |
| the depot's CPU-seconds | 30.4, 28.6, 28.4 | 14.7, 19.7, 14.2 |
| the train's write p99, ms | 124, 98.7, 104 | 44.2, 52.6, 41.6 |
| the train's read p99, ms | 51.7, 50.0, 51.1 | 16.0, 16.0, 15.0 |
| the depot's batch p99, ms | 2,724, 2,525, 2,367 | 35.2, 41.8, 37.8 |
| the train's peak MB | 1,596, 2,192, 1,662 | 1,724, 1,620, 1,694 |
| the depot's peak MB | 1,024, 894, 1,194 | 992, 1,115, 1,004 |
| link bytes a write | 9.38, 9.37, 9.38 | 9.30, 9.31, 9.30 |
| single writes a second | 18,598, 16,569, 17,743 | 18,098, 14,871, 19,216 |
| their p99, ms | 7.6, 8.4, 9.0 | 8.7, 10.6, 8.3 |
| batched writes a second | 173,833, 171,000, 163,833 | 241,000, 195,000, 263,500 |
| a batch's p99, ms | 121, 100, 108 | 66.2, 81.3, 60.9 |

The new commit's second run was slower throughout, though the host withheld only 1.4 CPU-seconds from it. We do not know why. One build varies by a third, so the 16% against 0.3.0 is rough.

## A narrow link, and staying current

One run of each at `8ba1c63f`, with `--no-digest`. Both passed their checks. [BENCHMARKS.md](../BENCHMARKS.md#a-narrow-link-and-staying-current) has the figures.
Against [0.3.0's](benchmark-history.md#narrow-links-staying-current-and-local-writes), from another sitting, the catch-up at 50 Mbit/s is level, at 28.7 s against 28.5. Staying current costs a train 0.27 core against 0.21, and a depot 0.45 against 0.33.

## Not run

Nine hours by `gaps` needs well over ten minutes of preparation at full size, and the time went on CouchDB's failures. `scopes` was not run, and `sync`, `postgres` and `files` were not run again.
