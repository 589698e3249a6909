# Sealing runs, and cutting slices from them

## The problem

A scoped train needs the writes of its ranges since its cover. Cutting them out of the log's blocks took a depot 7 to 11 CPU-seconds for one train's ten minutes, because every block must be decoded. A storm brings 39 such trains, and each should be current in 3 s.
So the depot sorts its log once, into [runs](run-format.md). The code is in `log/run`.

## Figures

[SliceCost.java](sealing-runs/SliceCost.java) logs 18 million writes of the shape with lines, on 100 million assets, and times one thread. Each row is six scopes of twenty lines in one run, with a fresh seed, on a machine that was half busy. It counts writes and bytes, and checks no values. `SlicesTest` does that.

| ten minutes come from | the depot's CPU-seconds for each train | bytes a write | making the files, as a share of a core |
|---|---|---|---|
| blocks | 8.4 to 11.5 | 10.2 to 10.8 | none |
| short runs, of about 130,000 writes | 1.2 to 1.9 | 9.5 to 10.0 | 9% |
| **long runs, of 1.8 million** | **0.26 to 0.42** | **8.8 to 9.1** | 12%, with the short ones |

| 200 live scopes, a slice each second | cores | kbit/s each |
|---|---|---|
| each decodes the blocks | 3.25 | 136 |
| **the second is sorted once** | **0.53 to 0.63,** and up to 1.04 while compiling | 135 |

## Decisions

**A file of runs belongs to a log segment.** The design had the depot seal every 300,000 writes, with leases and truncation moving by runs. But a segment already has a start map, never spans a snapshot, and is leased and dropped as one. So nothing in retention changed, and a file that is lost or torn is simply made again. That is also why the files are never fsynced.

**Our wrong guess was that long runs were not worth having.** The format's figures showed only 5% in bytes. Those were for runs of 300,000 writes, and the heap's share for sorting allows 130,000. Each run also costs a slice five decoded sections, whatever its length. We added long runs once the first measurement showed that.
Short runs stay beside them, because a receiver has a whole slice in memory, and a quarter of a long run is too much. A depot with scoped trains therefore keeps nearly three times its log's bytes. Runs never take more than they leave free, and a fleet without scopes makes none.

**A slice never has a write that the cover has.** The design allowed 2% of overlap, for the receiver to mask. Packing a slice again without them costs only the scope's share of one run, so the reader always does.

**Settled writes do not overtake unsettled ones.** The first reader skipped unsettled writes and came back for them, so that a cut-off depot could still pass on what a train had brought. That needs the map of settled writes to include the causes of each, and what a depot knows to be settled does not. [The code is kept](sealing-runs/overtaking.patch).

**Sorting by the first 16 bytes of each id** was meant to save cache misses. With the first 8, sealing took 2.9 µs a write with decoding, where sorting alone had taken 4.2. The second 8 were not measured by themselves.
