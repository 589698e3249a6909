# How a delta is found

**The problem.** A train returns with a map of 2,400 writers. The depot's log holds up to 648 million writes. Within
milliseconds the depot must know whether the log covers the gap, and where the gap starts, and 700 trains may ask in a
minute.

**How others do it**, from their code and issue trackers. We measured none of this.

| system | finds the start by | what we took, or avoided |
|---|---|---|
| Qdrant | a newest and a cutoff map, then reading the log backwards under the write lock | The two maps and the verdict. But its cutoff does not move with truncation, so "too old" costs a full scan; ours moves in the same step, and a refusal reads nothing. |
| Tarantool | a vector clock at the head of each log file | A checkpoint at the head of each segment. It once sorted vectors as if they were totally ordered, and deleted needed files; our only comparison is "covers". |
| MySQL, MariaDB | file headers, later a sparse index | Small segments, so that the index is fine enough without a second structure. |
| Redis, Couchbase, Kafka | an offset and a history id | A position means nothing without its history: hence a new clock at each start. |
| Elasticsearch | retention leases | Leases that expire. Theirs is held by any absent copy for hours; with 2,340 trains somebody is always absent, so ours exists only during a catch-up. |
| CouchDB, Corrosion | no log: list the current state since a checkpoint | This is our trimmed snapshot. As the only method it would cost the source a scan for every return. |

**What we built.** "The requester covers the checkpoint" is true up to some segment and false after it, so a binary search
finds the start in memory. The search is repeated as the stream goes on, with everything sent counted as held, which is
why one old missing write does not cost the hours of log after it.

**One loop for catch-up and live.** Qdrant lost writes, and then repeated them, at the handover from delta to live stream.
We have no handover. The price is that the live path must be as cheap as the bulk path, which led to the shared beat
(`LiveBroadcast`).

**The verdict and the lease are one step** because truncation is decided on the same thread, in memory; only the deleting
of files happens elsewhere. No lock was needed.

**A change from the first design.** That had a barrier record in the log at each snapshot install, up to which streams
would run. We end all streams at the install instead, and let receivers ask again. A receiver that lacks the installed
snapshot would have needed one at the barrier anyway. It also made broken leases and installs one mechanism (`End`).

**Our wrong guess about the verdict's cost.** We took a verdict to be free once it read no log. The baseline's p99 was 8.5 ms
on a quiet machine, against a target of 5. A profile showed over half of the loop's time in hash lookups: the lineage was asked
about each of 2,400 clocks four times over, mostly to find the one or two heads that differ. Maps are sorted, so one linear
pass now finds those first (`notPlainlyIn`). On a busy shared machine, one run each, p50 went from 4.2 to 2.5 ms and p99 from
13.1 to 5.9. [The benchmarks' history](benchmark-history.md) has the quiet figures.
