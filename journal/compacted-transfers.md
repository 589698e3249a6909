# Compacted transfers, and snapshots that survive interruption

[docs/long-gaps.md](../docs/long-gaps.md) describes what was built. How the depot makes such a transfer cheaply is in
[prepared-snapshots.md](prepared-snapshots.md), and the full-size figures are in [the benchmarks' history](benchmark-history.md).

## The problem

At `9e0b540` a train that had been away for 5 h 58 min needed 6.1 GB and 163 s of a 300 Mbit/s link, while one that had been away for nine hours needed 1.5 GB,
because it fell off the log and got a snapshot. And a snapshot started again whenever either end restarted or the train changed depot: with ten such faults,
91%, 91% and 272% of it was sent again (`bench gaps --trials kill_train,kill_depot,change_depot`, at a hundredth of the size).

## A compacted transfer is a snapshot

The first idea was a new kind of stream, of log ranges with the replaced values taken out. But such a range cannot be shown until the writes that replaced them have come too, so it needs
staging, an atomic install and a raised cutoff, which is all that a snapshot is. So the only new things are the decision, and a counter. The verdict is untouched: it still says `delta`.

The first form made the snapshot on demand, as for a gap beyond the log (`b65582b`). One run each at full size, on a quiet machine, at 300 Mbit/s:

| gap | came as | seconds | MB | the depot's CPU-seconds | the train's |
|---|---|---|---|---|---|
| 1 hour | delta | 40.5 | 1,072 | 38 | 159 |
| 5 h 58 min | compacted | **64.6** | 1,300 | **406** | 172 |
| 9 hours | snapshot | **69.2** | 1,499 | **451** | 185 |

The bytes were right, and the depot's eight cores were the limit. That form stays as the fallback, for an empty disk, a young depot, and a train that lacks one old write.

## Who decides, and when

The receiver decides, since only it can time the link. Its throughput will not do, as a busy train or a queue at the depot would then cause a switch. See [radio-links.md](radio-links.md) for how the rate is taken.

**A wrong guess: that one question and answer is quick.** The source's estimate queues behind the delta's own 1 MB messages. With a kill every 3 s on a 3 Mbit/s link, no connection lived long enough, the train
went on write by write until the faults stopped, and 84% to 250% of the bytes were wasted. Options:

| option | verdict |
|---|---|
| The source estimates for every large gap before it sends anything | Not built. It would add 0.3 to 0.8 s to a 10-minute catch-up that takes 6 s, and as many CPU-seconds for each train of a storm. |
| The receiver drops the delta as soon as it is slow, and lets the source choose | Not built. It wastes what is in flight where compacting gains nothing, and the new verdict queues as the answer did. |
| The receiver remembers the rate for 30 s, and asks again before it accepts the next delta | Kept (`50090da`). 3.4% sent again with ten kills of the depot, and 1.3% with eleven changes of depot. |

A train that is itself killed every few seconds still forgets, and so stays with the delta, which loses nothing. The wait also remains on a steady link: about 2 s at 300 Mbit/s, 6 s at 3, and 20 to 30 s at 1.

## Going on from another depot

Two depots' snapshots are of different instants, so the keys that came first lack writes that the later keys have. We considered three ways to level them.

| design | why not, or why |
|---|---|
| Install at the older map, and hide the store until the log has caught up | A crash or a tunnel would leave a replica whose log is ahead of what it may show, with no way back. |
| Go round the keys again with small snapshots, until one pass comes from one instant | It never finishes if the train moves on more often than a pass takes. |
| Stage an ordinary delta from the older map until it covers the newer | It progresses a block at a time at any depot, the source's side already existed, and the train needs those writes anyway. |

The third was built, with the second as its fallback for when no log reaches back far enough. Neither of the others was measured alone.

**Spool first, decode later.** Only finished store files could have been kept across a kill, but up to ten are being made at once, 56 MB with the flow-control window, or 4% of a transfer for each kill. So chunks go to a file
as they arrive, and the store's files are a cache of that. Starting after a crash is then the same code as receiving, and the simulator's power cuts reach it. It costs a third more disk while a transfer is staged.

## What the checks found

- The simulator counts switches, compacted installs, continued transfers, tails and divergences, and `RandomRunTest` fails if any never happens. In 1,500 seeds they happened 316, 243, 1,910, 118 and 137 times.
- It caught all three planted bugs within 75 seeds: installing without the tail, counting staged writes as safe, and leaving the cutoff where it was.
- An old test of leases failed, because its train now switched to compacted, and the depot's disk was then full. That showed a real fault: a train gave up a working delta for a snapshot that could not be made. A source without room now says so.
  The test was about deltas, so its trains are now pinned to `exact`, and `CompactionTest` has the same faults for `auto`.
