# The storm and the evening at full size

## The questions, written before any machines were borrowed

One machine of 32 cores has left these open. Its cores were full in every storm, it had no room for preloaded assets, and it holds about 400 processes.

1. With four cores, a disk and 100 million assets for each of 39 trains, how long does the storm take, with full replicas and with 5% scopes? How much of the one-machine times was the depot's, and how much the shared cores'?
2. What does a depot that is killed at the peak add?
3. How long does the evening take? It has no figures for this design.
4. Do 60 depots' rosters, signatures and settling keep up with 2,400 real writers, through a storm of 700 on capped links? Does every promise hold?

The smallest fleet for the first three has a machine for each replica, about 200 cores. The fourth broke promise 4 on 512 cores and kept it on 1,192, so it needs about 1,100.

## The method

`bench storm` watches all its replicas from one process, and the rig already ran on many machines with no coordinator. So the rig got what it lacked: links that differ by direction, scopes by line, a depot that stands in for the rest of the fleet, and figures by class of train. Giving the benchmark a second way to place and watch replicas was not tried.

A history is recorded once and replayed on every machine. One web server sends about 200 MB/s, so each train's machine held a 43rd of the parts, and a redirector on each machine found a part's holder. `--prepare` fills the folders before a start time is chosen, since that took between 1 and 60 minutes:

| folder | minutes |
|---|---|
| a full or scoped train, 100 million assets | 2 to 3 |
| a depot with sorted runs of 20 minutes | 6 |
| a full train, 50 million assets and eight hours | 23 |
| a depot with nine hours | 19 to 24 |
| sorting its six hours of log into runs, on one thread | about 57 |

The trains' links are the rig's proxies. The depots' machines were capped at 1 Gbit/s, of which a download got 870 Mbit/s. The machines' processors differed by up to a factor of two.

## What the fleet of 60 depots showed

**Founding.** Every depot relays every change of the roster to every other, so each received 510 MB while 2,400 replicas joined. In the first rehearsal nobody was `current` after two minutes without a single write. The machines were full, but the profile also showed a loop that feeds itself.
A depot worked out its whole state after each listing and each relayed target, which was half of its loop's time. That delayed its heartbeats, and late heartbeats make more targets and heartbeats. It now skips that for a message that cannot change the state. The next fleet formed in 45 s, on four times the cores, so we cannot say what the change gained by itself. The 510 MB remain.

**A restarted depot.** All that its outbox holds counts as unsettled after a restart, which can be five minutes of its own writes. It compares them with each of 59 depots before any stream runs, and each link decoded the log for itself. That held the depot for 54 s with 80 s of log, and since it announced new writes meanwhile, every other depot said `catching-up`. The links now share one reading.
Saving what was settled would remove the comparison, but it changes the metadata and what a reverted disk may assume, and we did not try it.

**The collapse.** The first run of 2,400 broke down before any train had returned.

1. About 20 s after writes began, two depots got only half the processor time of the others, though their machines counted as busy. We take it that the hosts were overcommitted. A healthy depot's loop already needed 55% of a core.
2. Their admission took over a second, so they offered their trains' parked parcels to their neighbours in the tree.
3. Those parcels needed writes that only the slow depots had. So each neighbour parked them and offered them on, until all 60 depots had them.
4. A live scoped train makes about seven parcels a second, each with a map of 2,460 clocks. Reading and packing them slowed every depot's admission, so all began to offer their own trains' parcels.
5. Each depot then had to admit the whole fleet's 11,000 parcels a second, and not its own 180. After 140 s most had 120,000 to 430,000 writes parked. Over a minute after the trains were stopped they had more, and none was `current`. That breaks promise 4.

| change | what it removes |
|---|---|
| A depot does not pass on parcels that a depot gave it, while that depot is linked. | Step 3. Two depots keep a parcel safe, and its needs come by the streams. |
| Parcels count as waiting their turn for up to 10 s while a pass is being logged. | Most of step 2. |
| A parcel's needs are read into one array. | 52% of the live lane in the healthy profile, and 80% on a slow depot. |
| A context sorts its clocks by writer only if an ancestor could change the answer. A stream that waits for writes to settle looks at the heads first. | 26% of the loop in the healthy profile. |

The shares are what the profiles showed before. No change was measured by itself.

## Every run

[BENCHMARKS.md](../BENCHMARKS.md#one-depots-share-of-the-storm) has the figures, and says which conditions were real.

| run | commit | seed | outcome |
|---|---|---|---|
| 9 replicas on loopback | before `997b2d74` | | It passed. |
| 14 replicas on loopback | before `997b2d74` | | A depot once failed to restart, probably because another test had its port. The same seed then passed. |
| 120 replicas on loopback | before `997b2d74` | | The rig ran out of file descriptors. |
| two machines, 10 million assets | `997b2d74` | | It passed, in 10.0 s against a floor of 4.5. |
| [the storm, full](fleet/storm-real-data.html) | `997b2d74` | 1799443010 | It passed 446,302 checks. It wrote for 480 s, which was too short, so the scenario now has 600. |
| the storm, scoped | `9484b5fb` | | We stopped it, having started the trains before the depots were prepared. |
| [the same again](fleet/storm-real-data-scoped.html) | `9484b5fb` | 1799444172 | It passed 168,011 checks. |
| [the same, with the depot killed](fleet/storm-real-data-killed.html) | `bbb798be` | 1799447370 | It passed 178,711 checks. Connected trains were current at the other depot within 2 s. |
| the evening, full | `9484b5fb` | | We stopped it, having given a wrong list of hosts. |
| [the same again](fleet/evening-real-data.html) | `9484b5fb` | 1799446160 | **828 of 546,220 checks failed.** See below. |
| the evening, scoped | `bbb798be` | 1799447900 | **It broke promise 4.** See below. |
| 2,400 on 240 cores, at 600 writes a second | `9484b5fb` | | **Nobody became current,** and we stopped it. |
| 60 depots and 300 trains on 240 cores | `9484b5fb` | 1799443463 | A restarted depot held the fleet up for 54 s. We took the records before 17 replicas had settled, so it has no verdict. |
| 2,400 on 1,106 cores | `994b27e6` | 1799445064 | **It broke promise 4,** in the collapse above. |
| [2,400 on 1,104 cores](fleet/storm-2400-scoped.html) | `30ee488f` | 1799445064 | **It broke promise 4.** See below. |

**The full evening** used the folders of its false start, in which the trains had already made their own writes. A probe's value follows from the seed, which had changed. So the check said of the earlier probes that nobody had written them. Each of the 828 failures names a record from before the second start. Those reads were lost to the other checks, which all held.

**The scoped evening** was cut to 140 s to save machine time, and its command reached the hosts 131 s after its start time. So every link was up as soon as its replica was, and all JVMs were cold. Two trains came up after the load had ended, which fails two checks of promise 5.
**It broke promise 4.** The depot had parked 4.09 million of the trains' writes 20 s after their links came up, and 3.86 million were still parked when the run ended, 77 s later. It admitted about one parcel of 5,000 writes a second, even with its other cores idle. At that rate it needed about 15 minutes more. Spread over ten minutes, these writes would still arrive faster than that. We have no profile, and suppose that each parcel waited for a reading of hours of log. No replica settled, so no final data were compared.
The times are from the replicas' states, from a train's first answer to its first `current`. The depots' logs were in memory, since the disks had no room for both them and their sorted runs. Preparing the folders takes 80 minutes, so it was not repeated.

**The second run of 2,400** did not collapse, and its lag was 2.4 s at p99 until the storm. But it was an easier run. We left out four machines that a short test showed to be slow, and moved every step from the return on 180 s earlier to save machine time. So `storm.rig` as it stands has never passed.

- The median replica had every last write after 54 s, and three took over 60. Another 41, among them `depot-19`, did not have them when the rig gave up after 90 s. Thirty more scoped trains had no full replica's export to be compared with.
- `depot-19` fell behind as the storm began, though it was not one of the 18. Its links to other depots fell silent, and its unsettled writes rose to 114,000, where three other depots that we looked at had under 3,000. We suppose that the fleet's 54 s were spent waiting for it. We have no profile, and do not know whether its machine was slow.
- A full train spent about 75 CPU-seconds on its return, and had a third of a core on average. That would explain a median of about 200 s on all but the slowest links.

At full size, a depot was never frozen, nor killed among full replicas with 100 million assets.
