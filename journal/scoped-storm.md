# The storm with scoped trains

## The problem

`bench storm --scoped` had run only on a machine with a load of 150, where no train was current after 60 s. On a quiet machine a small storm takes a few seconds. At full size the fleet had not converged after a minute. [That is mended](#why-it-did-not-converge), and most targets are still missed.
All timings on real processes below are from a quiet 32-core AMD EPYC virtual machine, with two commits run in turn and a fresh seed for each run.

## What was wrong

The simulated figures are from `ScopedStormTest`, which has a fiftieth of the bytes and rates, and no CPU costs.

| fault | how we knew | fix | gain by itself |
|---|---|---|---|
| A train sends its next offer of parcels only after a receipt. Each receipt waited behind slices, so the offers never grew either. | Simulated at 5 Mbit/s, own writes took 16 s. | The depot holds the backlog until the parcels of the first offer have come, for at most 4 s. | 16 s to under 2 s, simulated. A busy train on a slow link is current up to 4 s later. |
| The scheduler queued trains on a nearly idle link. | 2 of 60 simulated trains, which lost up to 1.2 s. | A scoped backlog runs if fewer than eight are ahead of it. | None is queued. |
| The window held two long slices, and a train unpacks one to a core. | Reading the code. | Up to five may be unconfirmed, once all but the last have arrived. | Not measured. |
| Each pass of 1,000 blind writes read the runs again, and sorted and packed the unsealed end of the log. | That was 11% of a depot's profile. A busy train's 7,500 writes took 3 s on the fastest link. | One reading serves all parked parcels, and the unsealed end is only decoded. | Not measured. Its test checks the answers, and does not count the readings. |
| The cache of classes was made without a scoped train. | A first slice took 1.2 CPU-seconds, and later ones 0.2 to 0.4. | The rehearsal has a scoped train. | Not measured. |

We rejected a first offer of 1 MB, which a link that comes and goes might never carry. Several offers on the way at once would cost the download nothing, and are the better design. They change both ends' state machines, and were not built.

[UnpackCost.java](scoped-storm/UnpackCost.java) times a train's work on long slices. Decoding takes about 0.5 µs a row, and making the sparse block about 2 µs. In its profile, copying rows into log order took 31%, encoding 22% and sorting 14%, so no single change would halve it.

## Small runs

The first six runs (`1275aa98` against `e3b0f692`, 12 trains, 150 s out) gave no figures, because our own limit of 85 s ended them. One had not begun its storm. In the others, 8 and 8 trains had caught up by then on the first commit, and 10, 11 and 10 on the second.
One run on six overloaded cores, made for its profile, gave up on all of its three trains after 30 s.

These runs had `--trains 11 --outage 120s --within 8s`, and were stopped before the check of the data. "Fixed" has every fix but the single reading of the runs. Each figure is the worst train's, in seconds.

| code | current, 300 Mbit/s | 100 | 20 | 5 | own writes, 300 Mbit/s | 100 | 20 | 5 |
|---|---|---|---|---|---|---|---|---|
| `e3b0f692` | 2.6 | 3.4 | 3.6 | 5.4 | 4.7 | 1.6 | 1.8 | 5.1 |
| | 2.1 | 2.7 | 3.2 | 4.9 | 3.1 | 1.5 | 1.5 | 5.4 |
| | 2.0 | 2.2 | 2.8 | 4.9 | 3.9 | 1.6 | 2.0 | 4.9 |
| fixed | 2.9 | 3.0 | 2.7 | 6.9 | 3.1 | 1.4 | 1.3 | 4.5 |
| | 2.3 | 2.1 | 2.9 | 6.1 | 3.4 | 1.1 | 1.1 | 3.9 |
| | 2.5 | 2.0 | 3.0 | 5.2 | 2.9 | 1.2 | 1.2 | 3.8 |

Three trains of the fixed runs had scopes with over 6% of the writes. They are not in the table, and took at most 3.8 s.

## Full size

Each run had 39 trains, ten minutes out, and gave up on a train's own writes after 40 s. "Final" is the work of `a688ac0d`, just before its last rebase. [The benchmarks' history](benchmark-history.md#the-storm-with-scoped-trains) has its medians and floors. The cores were 70% to 77% busy, and never full.

| code | worst to current, 300 Mbit/s | 100 | 20 | 5 | scopes over 6% | median of all | own writes, median | worst | the depot's `live` lane, CPU-s | its loop's peak |
|---|---|---|---|---|---|---|---|---|---|---|
| `e3b0f692` | 11.2 | 12.8 | 13.4 | 23.0 | 20.4 | 9.7 | 16.6 | over 40 | 227 | 86% |
| | 4.6 | 12.9 | 15.1 | 20.4 | 14.8 | 9.6 | 15.5 | over 40 | 218 | 87% |
| | 7.3 | 12.6 | 13.6 | 19.9 | 15.4 | 9.4 | 24.3 | over 40 | 218 | 88% |
| final | 7.6 | 8.8 | 10.1 | 21.8 | none | 7.3 | 34.0 | over 40 | 181 | 89% |
| | 8.0 | 9.2 | 10.1 | 20.9 | 19.8 | 6.2 | 3.9 | over 40 | 174 | 85% |
| | 8.1 | 12.0 | 10.7 | 22.3 | 9.4 | 7.1 | 22.0 | over 40 | 188 | 83% |

The median time to current fell by about a quarter, though other changes lie between the two commits too. **Own writes show no gain.**

**The last run failed its check** (seed 7434418802879751): the replicas' maps still differed 60 s after writes had stopped. Our limit of 345 s ended the other five checks after 49 to 79 s, so they may have been failing in the same way. No digests were compared, so we know of no lost write and cannot rule one out.

## Why it did not converge

We had guessed that admission fell behind, and that live slices took two cores. A profile of a full-size run at `86d23b63` bore out the first guess and not the second. That run was on a starved machine, so only its shares count. It too failed its check (seed 1620408751803767).

| fault | share in the profile | fix in `d165d113` |
|---|---|---|
| The reading of the log watched only the writes that were in doubt. Live writes kept putting others in doubt, so nearly every pass read ten minutes of log again, and examined 50,000 parked writes again. | 92% of admission's reading | One reading watches every parked write. It takes rows straight from the runs, where it had packed them as slices and unpacked them again. |
| A write counted as overdue from when it was parked. So it was overdue as soon as it was logged, and every scoped train was offered its parcel. | | The time counts from logging. |
| Each of those offers searched the outbox from its front, and decoded a map of 2,400 clocks for each parcel. | 81% of the `live` lane, where slices took 10% | The search starts at the first segment that has a wanted write. |
| A depot offered each parked parcel to every depot at once, and all of them admitted it. | Found by reading. | It offers only its own at once, and others' after a second. |

The four were timed only together, since a run takes six minutes. `ScopedStormTest` has a case for the second and the fourth, and each fails without its fix. Only this benchmark shows the other two.
We thought of sparing writes from outside a scope the reading altogether, by letting them replace every value that they follow. That is exact and free, but it erases conflicts that nobody has seen.

These runs of `d165d113` were not taken in turn with the old code, whose figures are in the table above. **All three passed their check, with digests.**

| seed | worst to current, 300 Mbit/s | 100 | 20 | 5 | median of all | own writes, median | worst | the depot's `live` lane, CPU-s | its loop's peak |
|---|---|---|---|---|---|---|---|---|---|
| 6423110151669335 | 4.2 | 4.5 | 6.3 | 18.2 | 4.8 | 3.9 | 16.2 | 35 | 78% |
| 857592380742113 | 4.5 | 9.2 | 8.0 | 21.4 | 5.8 | 3.8 | 18.5 | 32 | 59% |
| 7541222948744349 | 7.2 | 6.8 | 8.3 | 18.4 | 5.6 | 4.0 | 18.6 | 32 | 46% |

In those runs the second depot had no returning train, and yet spent 50 to 62 CPU-seconds on bulk work. It was sent every parcel that stayed parked for a second, as each of 60 depots would have been. So a depot now offers no parcel that only waits its turn (`Admission.queued`). A longer timer would have been simpler, but would have delayed the parcels that really need another depot.

## What still misses its target

1. **A train's own writes take up to 19 s to show,** against 5. Parcels that arrive during a reading need another, which decodes most of the defects' 2.7 million writes on one thread. A busy train's parcels come in many offers, so we suppose that it waits for several readings. Keeping what was read for all records, or reading the runs side by side, would end that.
2. **A train spent 9 to 24 CPU-seconds** until it was current, in the last run before these fixes. On four cores that alone is over the target of 3 s. These trains' JVMs had never received a slice before.
