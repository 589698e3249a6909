# One scan for all the trains that were off for a weekend

**The problem.** A train that was off for longer than `--reclaim-after` needs a [whole snapshot](../docs/reclaiming.md), and those are never prepared.
A scan of a full-size store costs the depot several hundred CPU-seconds, and scans go one at a time. Twenty trains that are switched on one Monday morning must not cause twenty.

The depot already kept each scan's result in a file, and shared it "unless that would more than double what the train is sent". But it measured that in *writes*: the file stood for all that its first taker had missed.
So a train that had missed under half as many writes was given a scan of its own, and that scan then sent it exactly the same rows, since a whole snapshot leaves nothing out.

## The options

| option | verdict |
|---|---|
| Prepare whole snapshots too | Not built. The depot would keep, and keep refreshing, 4.9 GB of pages for something that happens once a week. |
| Make the first train wait for the others | Not built. It would wait ten minutes for a transfer of two. |
| **Let every train that needs a whole snapshot share any that the log still reaches back to** (`3cb70a3`) | It changes one condition. A latecomer takes what was written since the scan as a delta. |

A train that can do with a trimmed snapshot is still not given a whole one. `SharedScansTest` holds both rules.

## What we measured

Real processes at `62efa03`, on 7 cores of a busy machine, one run each. The benchmark counts the depot's log lines that say `scanning the store`, and fails unless every train joined exactly one whole snapshot.

    bin/tideline bench weekend --assets 10000000 --rate 3000 --mbit 100 --round-trip 20
    bin/tideline bench weekend --assets 1000000 --writes 200000 --rate 300 --mbit 10 --round-trip 20 --within 10s

| | a tenth of the size, over ten minutes | a hundredth, within ten seconds |
|---|---|---|
| trains | 20 | 20 |
| scans (target: at most 3) | **1** | **1** |
| the first train's MB | 379 | 38 |
| the last train's MB | 393 | 38 |
| the fastest train, s | 32 | 59 |
| the slowest train, s | 35 | 77 |
| the depot's CPU seconds, live writes included | 191 | 41 |
| records in the equal digests of the depot and two trains | 10,492,065 | 1,043,611 |

The price of sharing is the latecomer's delta, which came to 4% after ten minutes. In the second run twenty trains shared the seven cores.

**What was scaled down.** The trains missed 2 to 4 million writes in the first run, where a weekend at that rate has over 600 million. A whole snapshot has every record either way, so the count of scans should not depend on that, though a real
weekend would leave it larger. We did not run the old rule on real processes, so we have no count of its scans.
