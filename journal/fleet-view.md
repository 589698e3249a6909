# Seeing the whole fleet from any depot

**The problem.** A depot knew only its own links, and only since it had started. A model that followed the runbook found three wrong answers. After a depot's restart its page said "0 silent" while a train was missing.
A train that had moved to another depot was shown as silent. And the alert for writes that are on one disk had to scrape the very train that was offline.

The view had to be right within 10 s, outlast restarts, stay out of the records, and add under 5% to the depots' links at 60 depots. [docs/fleet-view.md](../docs/fleet-view.md) describes what was built.

## The designs

Only the last was built. The others were rejected on paper, for these reasons.

| design | why not |
|---|---|
| A record for each replica | It would change exports and digests, an idle fleet would log for ever, and the news would queue behind the very backlog that it describes. |
| Ask every depot when an operator asks | A dead depot's trains vanish just when they matter, and a chain of depots needs routing all the same. |
| One entry for each replica, where the latest sighting wins | "Latest" needs a common clock. With ages in its place, each hop's delay makes a sighting look newer, so a stale one can circle for ever. |
| Reports that are flooded down the tree of streams | The tree is mended only when writes fail to arrive, so an idle fleet may be a forest. A depot of release 0.1.0 would cut it too. |
| A periodic beat in each report, to show that its depot lives | It costs bytes at rest, in proportion to the square of the number of depots. |
| A report for each depot's *name*, with a saved sequence number | A wiped or restored depot starts below what its peers hold, and a clone outbids its original for ever. |
| **A report for each *run* of a depot, sent straight to its peers, and live while reported links lead to it** | |

Two ideas made the winner small. Liveness is worked out and never announced, as in link-state routing, so nothing is sent at rest. And a restart, a wiped disk, an old disk and a clone are one case: a new run inherits whatever
report bears its name and is not live.

A link is reported as gone after 5 s of silence, although it ends only after 10 s. Waiting for that would have used up the whole allowance.

## What it costs

`bin/tideline simulate --view-cost 2400 --seed 81723`, run once, on `3808e0d` before it was rebased, when that option counted depots too: 60 depots that all link to each other, and 2,340 trains. The whole run has one write, so the other traffic is nearly all heartbeats.
Bytes are those that all depots sent and received, without framing or TLS.

| phase | seconds | the view's bytes | all other bytes | added | the view, for each depot |
|---|---|---|---|---|---|
| the whole fleet starts | 20 | 29,848,786 | 37,800,432 | 79% | 199 kbit/s |
| at rest | 10 | 0 | 3,490,840 | 0% | 0 |
| 700 trains lose their signal | 20 | 2,394,220 | 12,155,004 | 20% | 16 kbit/s |
| they return within a minute | 70 | 6,163,674 | 40,495,167 | 15% | 12 kbit/s |
| a depot restarts | 20 | 1,817,795 | 7,915,866 | 23% | 12 kbit/s |

So **in a fleet that writes nothing, a burst of changes is over the 5% while it lasts.** A working depot [sends 87 Mbit/s](fleet-runs.md#what-a-replica-costs-as-the-fleet-grows), against which the worst row is 0.2%, and the storm 0.02%.

That run leaves out one cost of a busy fleet, in which every train's count of unsent writes differs at every look. Counts are reported every 4 s at most, and a sighting takes about 29 bytes. By that arithmetic, and not by measurement,
the most that they can add is 2 × 2,400 × 29 bytes in 4 s, which is 280 kbit/s for each depot, or 0.3%.

With real processes, a train that was frozen at one depot showed as not linked at the next after 5.1 s. The file for 2,400 replicas, each of which had met one depot, had 154 KB.

### While writes flow

`bin/tideline simulate --view-cost TRAINS --writes-per-second N --seed S` at `045f037`, each run once, always with 60 depots. One thread applies and audits every write on every replica, so the railway's 2,340 trains and
30,000 writes a second cannot be had together. Two runs keep the trains and cut the writes, and two cut both alike, so that there are still 12.5 writes a second for each train. Depots write their share of those.

| run | trains | writes a second | of the railway's writes | seed |
|---|---|---|---|---|
| A | 2,340 | 30 | 1/1,000 | 25197 |
| B | 2,340 | 10 | 1/3,000 | 17492 |
| C | 120 | 1,500 | 1/20 | 8034 |
| D | 60 | 750 | 1/40 | 7910 |

The phases last as long as above. What the view adds to all other bytes (a run that did not reach a phase was stopped for time):

| phase | A | B | C | D |
|---|---|---|---|---|
| the whole fleet starts | 23.9% | 36.4% | 10.4% | 15.0% |
| no link changes | 0.4% | 0.4% | 4.1% | 5.7% |
| 3 trains in 10 lose their signal | 2.5% | 4.2% | 4.2% | 5.6% |
| they return within a minute | 1.8% | 2.3% | not reached | 5.3% |
| a depot restarts | 8.3% | 2.1% | not reached | 7.4% |

The view's own bytes, in kbit/s for each depot:

| phase | A | B | C | D |
|---|---|---|---|---|
| the whole fleet starts | 254 | 248 | 130 | 119 |
| no link changes | 4 | 2 | 32 | 22 |
| 3 trains in 10 lose their signal | 19 | 17 | 26 | 19 |
| they return within a minute | 17 | 14 | not reached | 20 |
| a depot restarts | 102 | 15 | not reached | 32 |

By kind of message, in MB over all depots, for the 20 s in which trains lose their signal. The rest is mostly clock maps and scrubbing.

| run | the view | writes | heartbeats | confirmations | the rest |
|---|---|---|---|---|---|
| A | 2.78 | 49.2 | 5.9 | 0.9 | 57.2 |
| B | 2.57 | 28.4 | 5.7 | 0.8 | 26.0 |
| C | 3.88 | 77.5 | 4.3 | 0.4 | 10.0 |
| D | 2.78 | 40.1 | 4.3 | 0.3 | 4.9 |

**With all the trains, the view is under 5% while trains come and go. It is over 5% as the fleet starts, and was in one of two runs when a depot restarted. With one train to a depot it is over 5% throughout.**
We have not found why that restart cost seven times as many bytes in A as in B.

Most of the scaling is against the view. The other traffic is at most 1.3 Mbit/s for each depot, where a real one sends 87. The writes are the railway's smallest, on 100 records. And the storm's trains are out for at most 80 s,
and not ten minutes, so they fetch little. Two things are in its favour. In A and B a train seldom has unsent writes, so its count seldom changes. And writes that are so sparse travel in small blocks, so each takes more bytes than a real one.

C and D measure the cost of changing counts, which grows by about 10 kbit/s for 60 more trains. Drawn out to 2,340 trains that is about 400 kbit/s, so the arithmetic above was too low. It is 0.5% of a real depot's 87 Mbit/s, and that is still an extrapolation.

## What went wrong

- The first plan was to measure in the railway day, which takes over an hour at this size. The phases above take three minutes.
- One more message in each handshake gave every simulated seed another run, and two cases of `DepotLinkTest` failed. They had passed by the luck of their one seed, and each showed a real fault in the depot's scheduling.
  - A probe whose few places went to slow trains kept the link nearly idle for its whole length. It now ends at once (`9ec28d8`).
  - While one backlog's end went out as urgent, the other seemed alone, and its half of the link was taken for its full rate. Twice too many then ran for half a minute. It now takes two such periods (`8610170`).

  | the case, run with more seeds | limit | before | after |
  |---|---|---|---|
  | trains on slow links hold up nobody: runs of 48 over the limit | 34 s | 12 | 9 |
  | the same: the worst run | 34 s | 50.9 s | 50.2 s |
  | a long gap is not passed over: the worst of 12 runs | 80 s | 80.3 s | 69.8 s |
  | the same: the median | | 60.4 s | 60.8 s |

  The first case's "before" also lacks `47b5e3c` and `e36e6ad`. Without those two, the first mend alone gave 6 of 48. So that case still holds for only four seeds in five. Neither mend has been measured on real machines.
- A clone does not see its original's trains, because the depots between them keep one sighting for each name. The test of clones found that, and it stays as a limit.
