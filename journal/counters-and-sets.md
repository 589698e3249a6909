# Counters and sets

## The problem

Two crews that each used four bolts were recorded as having used four. The merge rules are spelt out in five places, and writes are copied under new clocks by forks, `accept-loss` and salvage. So a new kind of entry would have needed five new rules, and each copy would have had to avoid counting twice.

## What was built

There is no new merge rule or codec. A change is an ordinary `keep` value under a reserved name, called a *part*, and only a read adds the parts up. The code is in `record/update`.

| part | holds |
|---|---|
| total | One source's running total. A source is a clock, or a client with `$by`. The highest total counts, so a copy changes nothing. |
| cancelled | How far a write that set or removed the field had seen that source. These *marks* outlive a delete, and keep no record in existence. |
| element | True for an addition. A pull leaves a tombstone, or false if the plain array has the element. |
| branch | The totals of one branch of a fork, which then count one by one. |

- A write that sets a field must read its record to make marks, even with `latest`. A filter of 1 KB in the store's label says which collections and field names have ever had parts, so other writes read nothing more.
- A writer that cannot read its record keeps its own totals in memory. The replica that admits its write adds the marks.
- An index reads a record again when a part of an indexed field changes.

## What lost

None of these was built.

| option | why not |
|---|---|
| A cell for each increment | It is exact under any fork, but its size follows the increments. |
| A new kind of entry, which the reducer adds up | A snapshot or a copy brings a write twice, and a sum is not idempotent. |
| Tombstones in place of marks | A tombstone does not say how much it removed, and is reclaimed. A train that returns with 10 seen and 4 new would add 14. |
| A replicated list of the counted fields, in place of the filter | The first increment would make two writes, and scopes would have to carry the list. |
| One total for each writer, across restarts | See below. |

## Size follows restarts, and must

A counter takes about 70 bytes for each run of a replica that changed it, up to 100,000 runs. We wanted it to follow the writers alone.

But any restart may be a rollback of the disk, and the lost end of the earlier run may arrive at any later time. Take two pasts. In one, a writer's runs A and B had added 5 and 3. In the other, they had added 3 and 5. A state that has folded the runs holds 8 in both. Now A's total of 9 arrives. The right sum is 12 in the first past and 14 in the second. So a state must remember each run, unless late increments always arrive one by one, which a snapshot does not promise. We chose the exact sum.

## What is not exact

- **A fork with no log of where it began.** A machine that is reverted with its memory and its wall clock continues one total twice. If all that is left of the first branch is its last total, then "it has these unsent increments" and "it has others with the same sum" look the same. The increments in doubt count twice, except for the first of a series. If neither branch is in any log, only the longer counts. Telling them apart needs a record of each increment. A revert that moves the wall clock by two seconds opens a new clock, and is exact.
- **A branch that is listed only in part.** If it went on by two or more increments that only a comparison of records brings, those look like the other branch, and the listed ones count twice. So do writes that are wrongly taken for a fork. This case has no proof.
- **A blind reset** cancels a source that has gone on [only while a log has its later increments](bugs/W66-blind-reset-keeps-increments.md).
- **A `latest` write** hides a source's unseen increments only if all of them are older, for the same reason.

## Wrong guesses

- A series was first named by its tick alone. Two branches of a fork then began the same series, and one was lost whenever only records were compared. The time was not enough either, since a reverted clock gives the same millisecond again. The first amount is now in the name too.
- Lists of branches were first joined by count and sum. Two branches that each add 1 have the same sums, so each total now carries a hash of its predecessor.
- The simulator's check first took the ledger's past of a blind write for complete. It leaves out the write's own clock, parked writes and writes that were given up, which gave six false alarms.

## Tests

`UpdateModelTest` holds 500 random histories against a model. `simulate --counters` makes each increment another power of four, so that the sum shows how often each has counted. `CountersIT` uses real processes.

Of seeds 5000 to 5999, run before increments were made across reverts, six failed. One was a false alarm. In two, writes that were taken for a fork brought removed elements back, as they do other values. Three did not converge (5484, 5726 and 5812), for causes that were not found. CI first drew no fresh seeds of this kind for that reason, and the check excused every blind reset. A review rejected both.

## Figures

[time-updates.py](counters-and-sets/time-updates.py) ran once through HTTP, with a load of about 60 on 32 cores, so the figures are rough. The first case also warmed the JVM. The hot counter's 2,400 sources were clients, whose cells are like a replica's.

| case | a second | the server's CPU for each, µs |
|---|---|---|
| one patch | 1,323 | 882 |
| one `$inc` | 1,997 | 433 |
| patches, in batches of 1,000 | 87,750 | 15 |
| `$inc`, in batches | 20,750 | 53 |
| `$addToSet`, in batches | 31,500 | 39 |
| a patch of 100 fields | 1,974 | 426 |
| `$inc` of 100 fields | 1,188 | 907 |
| reading a plain record | 24,077 | 46 |
| reading a counter | 21,132 | 53 |
| the hot counter: `$inc` by one client | 133 | 6,391 |
| the hot counter: `$inc` by 64 clients | 4,044 | 282 |
| the hot counter: a read | 504 | 5,114 |
| adding to a set of 10,000 | 62 | 14,040 |
| reading that set | 56 | 15,221 |

Nothing has been tuned. Every record with parts is read by the code for large records, and an increment reads all sources where it needs only its own.

Ordinary writes keep their bytes, since no codec changed. The builds before and after ran side by side twice. A batched patch took 26.4 and 20.4 µs before, and 25.0 and 20.3 after. A `latest` patch took 7.7 and 7.7 before, and 8.5 and 6.6 after. Those differences are within the noise.
