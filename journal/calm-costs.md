# What a calm fleet costs

## The problem

With 60 depots and 2,340 trains, release 0.4.0 spent 1.3 cores on a depot and 0.19 on a train before anything had gone wrong. With [the collapse](far-links.md) mended it was still 0.51 and 0.16, against 0.26 and 0.07 at `0424b4a`. Profiles of real depots showed work for every writer at each tick, and for every link after each commit.

## How we measured

`bin/tideline simulate load` runs the shipped protocol, log and outbox of 60 depots on virtual time, with 2,400 stand-in writers and a few real trains. It has no sockets and no store, and only about 2,800 writes a second, so it shows the control plane alone. Its counts repeat exactly. Its times were taken once each, on a machine that was three times oversubscribed, and vary by about 20%.

These are a second's processor milliseconds in `simulate load --crowd=39`, in its last rows. The crowded depot has 39 real trains, and the others have one or none.

| build, in order | a depot's loop | its commit lane | the crowded depot's loop | a train's loop | its commit lane |
|---|---|---|---|---|---|
| 0.4.0 with fixed places | 104 to 117 | 17 | 184 to 221 | 6.6 to 7.6 | 12 to 13 |
| cheaper maps, and the outbox's release | 90 to 103 | 10 | 169 to 194 | 4.9 to 5.7 | 6.5 to 7.2 |
| indexed targets, routes by name and paced reviews | 62 | 12 | 115 | 6.8 | 8.2 |
| far links, and the rest of this page | 26 to 27 | 8 to 9 | 62 to 73 | 4.7 to 5.6 | 5.8 to 6.4 |

Real processes gained less, since most of their work is for the writes themselves. Two depots and two trains took 30,000 writes a second from 2,400 stand-in writers, with TLS, and were measured for 40 s after 70 s of warming. Each build ran once, and neither demanded signatures for the stand-ins' writes.

| cores | before | after |
|---|---|---|
| a depot with ten stand-in trains | 0.46 | 0.40 |
| a train | 0.19 | 0.17 |

**So the targets of 0.25 and 0.07 are missed.** A run of the whole fleet at `9581d76c`, which had all of this but the changes to health and to the list of depots out of reach, showed 0.52 and 0.16.

## Each change by itself

Where no run had the change alone, the figure is the share of the profile that it removed.

| change | gain |
|---|---|
| A `CausalContext` reads its map's sorted arrays through a directory of the ids' leading bits, where it copied them into a hash table. The lineage caches which clocks have no successor, so most questions take no lock. `meet` and `join` stay in arrays. The outbox's release starts from the few writers that it has parcels of. | These ran together, as the table's second row. In a real train that was writing, the release had been 31% of the commit lane. |
| A depot reviews all its links once in as many milliseconds as it has links, and at least every 100 ms. Commits and busy streams keep their pace. | With 30 depots, the loop fell from 40 ms to 26, and its readings of the clock from 48,900 a second to 18,600. That run also had the smaller changes below. |
| The dialler finds a route's link by name. | 6% of the harness's time. |
| A link keeps the very `Membership` that it last compared, so equal lists are not read again. | 4% of the harness's time. |
| Routine saves of the metadata are a second further apart for each 100 members. | With 2,400 members, a train had saved 119 to 235 KB a second, and a depot 80 to 339. By calculation each now saves about 15. |
| The roster is encoded only when it has changed. | A depot that is behind went from 29 to 23 ms on its commit lane. |
| A depot recounts what others hold from at most four maps at each tick. | Nothing when calm. Counting was 18% of the loop in `simulate load stall`, before maps became cheaper. With both changes it was 9% of the whole run, with 30 depots. This one was not measured alone. |
| A depot's counts for the fleet view share one message every 4 s, and each report keeps its list of links. | By calculation, 15 messages a second in place of 118. Walking the reports was 5% of a real depot's loop. |
| Health travels only along the tree. | One change costs seven depots at most 12 messages. It had crossed every link both ways, which is 3,540 messages with 60 depots. |
| After a restart, only two links of each role compare the depot's unconfirmed writes at a time. | Of six peers, at most two are asked, where all were. Each question reads the log at both ends. |
| The depots that are out of reach are listed once for each change. | It was half of a founding with 60 depots, in an earlier profile. |

Rarer saves have a price. After a crash, a replica of a fleet of 2,400 may have forgotten up to 24 s of confirmations, where it forgot 5 s. It counts those writes as unsent until a peer has shown that it holds them. Doubts, targets and a depot's changes to the roster are saved as promptly as before.

## The tree

In a fleet of ten depots or more, places follow the roster, and a slow depot becomes a leaf. These are the worst lags between healthy replicas in seconds, with 16 depots, once the fault had lasted 10 s.

| fault | before | after |
|---|---|---|
| Each step of a relay takes 40 ms more. | 2.3 to 2.7 | 0.3 |
| Each step of the root does. | 2.3 to 2.7 | 0.3 |
| Each of the root's commits takes 2 s. | 2.3 | 0.3 |

By itself this made one thing worse. The slow depot's own writes came later as a leaf, and everybody waited for them, so in one period only 57% of depots were `current`. [Stragglers](far-links.md) answer that.

The first draft had three faults:

- **A slow depot was nobody's graft.** One whose name sorts first has no parent either, so if it missed no write of others, its own were stranded. Now the root of the other tree grafts it on, and after 10 s anybody does.
- **A silence of over a second counted as delay.** But a quiet depot sends a heartbeat only at its next tick, so 1.5 s is usual. Healthy depots of an idle fleet became stragglers.
- **An unconfirmed message counted for ever.** A receiver may end a stream without a word. The first dozen random seeds with large fleets found this.

## What we dropped

- **Settling less often on a depot with many links.** It took the loop from 145 ms to 85 in a prototype, but delayed each commit and each hop by up to 40 ms. Pacing only the reviews delays neither.
- **Limiting how many arriving maps are counted.** It showed no gain, and far links have since removed most of those maps.
- **A shortcut in `UnsettledWrites.areAllSettled`.** It avoided building a context, which now costs nothing.
- **Sharing a restarted depot's hashes between its links.** That spares only the asking end. Asking fewer peers spares both.
- **A cache in `ForkWitness`.** It was 2% of one lane during the collapse, and absent from the other profiles.
- **A file of its own for the roster.** Backups, the spare room for a full disk and the detection of copied disks all rely on one file. Rarer saves gave most of the gain with no new format.

## What remains

**A train.** These are thousandths of a core, for connected trains of that calm fleet. They add up to about 145.

| work | cost |
|---|---|
| flushing and compacting the store | 28 |
| the commit lane | 24 |
| the loop | 20 |
| applying writes | 14 |
| the compiler, eight minutes after the start | 14 |
| the bulk lane, which is the scrub | 12 |
| verifying blocks | 11 |
| clients' requests | 11 |
| links, and the rest | 13 |

No item is over a fifth. A train that was cut off, and so took only its own 13 writes a second, still cost 0.072. So 0.07 cannot be reached by making the fleet's writes cheaper. It needs fewer of them, and fewer wake-ups for a train's own. During the storm, the store's threads on connected trains rose from 28 to 146, which is more than all the rest. We did not find out why.

**A depot.** With 39 trains, its loop took 0.15 core, its sockets 0.11, and its live and bulk lanes 0.11 together. In the storm, decoding and ranking relayed health was 28% of its loop. Health has since been kept to the tree, which no real fleet had tried when this was written.

**Recovery.** `simulate load stall` overloads all depots for 16 s. With 30 depots, all were `current` in the period from 8 to 12 s after it ended. With 60, on a machine that was four times oversubscribed, none was after 16 s, and the loops still took 93 ms a second, against 26 when calm.

**250 depots and 10,000 writers do not fit the harness.** In runs of 10 and 20 minutes on a shared core, the fleet never finished linking, so we have no figure for its calm. Nor did 120 depots with 4,800 writers, in eight processor minutes. Starting the depots 60 ms apart did not help. The profiles show what grows:

- A depot's entry in the roster lists all other depots, and changes at each start. While those editions spread, each handshake exchanges every bucket that differs. So when all depots start together, each one's work grows with the cube of their number. Encoding and decoding listings was about half of the time.
- Each change to a depot's entry is saved at once, with the whole roster of about 2 MB. That was 15 to 20%.
- `FieldReader.find` makes a listing slow to decode. Opening a replica took 0.5 s, most of it to read the metadata more than once.

[Pacing the comparisons of rosters](depots-in-trouble.md#founding) has since let 200 depots link.

Each commit still advances a map of all writers, and the outbox compares that map with the last one. Together they are about a third of a depot's commit lane in the harness.

## Large fleets in the random simulator

One seed in 32 has a fleet of 10 to 13 depots, with two faults: a depot that runs only for moments between pauses, and one whose commits take seconds. Such a seed costs about six usual ones, so the average seed would be about 15% dearer. A third of the other seeds apply the rules of large fleets to small ones.

Its first draft drew every topology, and a chain of 13 depots missed the minute in which a fleet must recover under load. Each depot fell below its neighbour's cutoff in turn, and waited 5 s for a delta from its other neighbour, which had nothing to give. So the snapshot took about 6.5 s a hop. Nothing was lost, and the fleet converged. We did not mend this, since the wait spares a mesh from needless snapshots. The simulator draws long chains and rings only under `--wider`, and [the limits](../docs/limits.md) say what they cost.

## The guard

`ControlPlaneLoadTest` holds a calm fleet to budgets of steps, messages, bytes and readings of the clock. Every visit to a link reads the clock, so that count stands for the work inside a step. We first compared two rates of commits in a fleet of four depots, and that test passed without the fix.
