# Against earlier versions and other databases

How long does one train take to make up ten minutes, 18 million writes, with `88c175d7`, with earlier versions, and with other databases?

## Method

The commands took turns for three rounds on a 32-core AMD EPYC virtual machine that ran nothing else, with no warm-up. Each run had a fresh seed and 10 million asset ids. The returning replica had four cores, and its link was an uncapped proxy on loopback. Every run is given.

Each version of Tideline ran its own `bin/tideline bench catch-up`, with TLS, fsync, 2,400 writers' conflicts, 30,000 live writes a second and 37,500 writes of the train's own. CPU time stops at `current`, so it leaves out the flush and the compaction that follow.
With `--no-digest`, a run holds about 1,600 records against a model and compares 50,000 between the replicas. It does not compare every record.

## Against the last release

Both ran with `--no-digest`, and all six runs passed the check.

| runs 1, 2 and 3 | `7f750409` | `88c175d7` |
|---|---|---|
| seconds to current | 7.99, 7.72, 7.82 | 4.46, 4.41, 4.47 |
| the train's CPU-seconds | 30.7, 29.5, 30.1 | 16.6, 16.4, 16.6 |
| the depot's CPU-seconds | 13.3, 13.1, 13.2 | 8.83, 8.75, 9.03 |
| link bytes a write | 9.28, 9.27, 9.27 | 9.28, 9.27, 9.28 |
| seconds until its own writes are safe | 0.74, 0.76, 0.76 | 0.56, 0.70, 0.46 |
| its clients' write p99, ms | 59.7, 57.1, 77.1 | 55.2, 60.1, 52.5 |
| their read p99, ms | 16.5, 16.4, 25.0 | 16.8, 25.7, 18.6 |
| the train's peak MB | 1,602, 1,741, 1,922 | 1,732, 1,775, 1,649 |
| the depot's peak MB | 957, 867, 764 | 770, 958, 751 |

The median time is 0.57 of the release's, and the train's CPU time 0.55. The aim was half, so both just miss. The clients' latencies overlap with the release's, and miss their targets of 25 ms and 15 ms in every run.

## Against PostgreSQL and Tarantool

`bench postgres-replica` and `bench tarantool` followed each of the runs of `88c175d7` above. To save time they ran side by side, on 20 and on 12 cores of their own, so they shared the disk and the memory bus. PostgreSQL's timed part overlapped Tarantool's loading or its catch-up.

Their job is easier: there is one source, and there are no conflicts, TLS, live writes or clients. They are told to reconnect, and all the records fit in memory. The standby replays changes to pages, makes no checkpoint and can take no writes.
It is harder in that each applies writes on about one of its four cores, and neither compresses its stream. Both are Debian's versions, not the newest, and we tuned them little.

| runs 1, 2 and 3 | a standby of PostgreSQL 15.18 |
|---|---|
| seconds to current | 51.0, 49.7, 46.7 |
| the standby's CPU-seconds | 63.4, 53.0, 50.4 |
| the primary's CPU-seconds | 3.25, 3.27, 3.90 |
| link bytes a write | 243, 244, 244 |
| records whose checksum matched the primary's | 7,225,335; 7,303,171; 7,347,956 |

The standby's median is 11 times Tideline's, with 26 times the bytes and 3.2 times the CPU. Its primary spends less than half of what the depot does, though the depot also takes the live writes. The peers' memory was not measured.

**All three runs of Tarantool 2.6.0 on 18 million writes were cut off, and give no figure.** Our limit was 280 s on the whole command. Loading took 134, 128 and 149 s, which left 146, 152 and 131 s for the catch-up and the checksum. The output does not say which of the two was running, so these are not even lower bounds.
We had guessed that the limit was enough, from earlier catch-ups of 78 to 101 s. Give the command ten minutes and the machine to itself.

## Against the first version, and Tarantool on a tenth of the backlog

These three rounds ran on a second machine of the same kind, one command at a time. `2e55040b` always compares digests of all its records, about 7.8 million, and `88c175d7` ran with `--no-digest`. All nine runs passed their checks.

| runs 1, 2 and 3 | `2e55040b` | `88c175d7` | Tarantool 2.6.0, **1.8 million writes** |
|---|---|---|---|
| seconds to current | 14.0, 12.6, 13.2 | 4.53, 4.49, 4.56 | 11.8, 11.7, 12.0 |
| million writes a second | 1.28, 1.43, 1.36 | 3.97, 4.01, 3.94 | 0.153, 0.154, 0.150 |
| the train's CPU-seconds | 51.1, 47.0, 49.0 | 16.8, 16.0, 16.5 | 9.45, 10.0, 9.53 |
| the depot's CPU-seconds | 29.2, 26.9, 28.4 | 9.10, 8.63, 8.71 | 11.8, 11.7, 12.0 |
| link bytes a write | 9.38, 9.38, 9.38 | 9.28, 9.28, 9.28 | 100, 100, 101 |
| seconds until its own writes are safe | 1.68, 1.62, 1.20 | 0.67, 0.96, 0.66 | |
| its clients' write p99, ms | 112, 96.6, 96.6 | 54.5, 66.4, 46.3 | |
| their read p99, ms | 53.4, 59.4, 48.4 | 20.8, 18.8, 18.5 | |
| the train's peak MB | 1,893, 1,624, 1,725 | 1,540, 1,856, 1,638 | |
| the depot's peak MB | 1,319, 1,172, 849 | 889, 931, 962 | |

The median is 2.9 times as fast as the first version's, with a third of the CPU time.

Do not take a ratio from Tarantool's rate here. Its source kept one core full throughout, and earlier machines saw 0.18 to 0.23 million writes a second on the whole backlog, and once 0.545. A trial of 300,000 writes on a busy machine reached 0.36. We did not find out why it was slower here.

There was no time for `catch-up --mbit 50 --round-trip 50`, `steady` or `local-writes` at full size, or for a run of `88c175d7` with digests.
