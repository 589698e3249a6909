# Counters and sets

## The problem

Two crews that each used four bolts were recorded as having used four. The merge rules are spelt out in five places, and writes are copied under new clocks by forks, `accept-loss` and salvage. So a new kind of entry would have needed five new rules, and each copy would have had to avoid counting twice.

The design comes from [the unreleased work](unreleased-work.md). This page also says what was changed in bringing it over.

## What was built

There is no new merge rule or codec. A change is an ordinary value under a reserved name, called a *part*, and only a read adds the parts up. The code is in `record/update`.

| part | holds |
|---|---|
| total | One clock's running total. The highest counts, so a copy changes nothing. |
| cancelled | How far a write that set or removed the field had seen that clock. These *marks* outlive a delete, and keep no record in existence. |
| element | An addition to a set. A pull leaves an ordinary tombstone. |
| pulled | The plain arrays that a pull had seen the element in, by a hash of their stamps and contents. |
| branch | The totals of one branch of a fork, which then count one by one. |
| doubt | A total that a blind write may have seen. |

- The store turns operators into parts as it prepares a commit, so `sync` knows of counters only where it copies forks and admits blind writes.
- A write that sets a field must read its record to make marks, even with `latest`. A filter of 1 KB in the store's label says which collections and field names have ever had parts, so other writes read nothing more.
- An index reads a record again when a part of an indexed field changes.
- A block's shape and a page's entry have a flag if they name a part. Its only use is that release 0.4.0 refuses them. Refusing the old peer alone left a race: a peer that is already linked gets the first counter before the store has noted it.

## What lost

None of these was built.

| option | why not |
|---|---|
| A cell for each increment | It is exact under any fork and any blind write, but its size follows the increments. |
| The same, folded once every member has seen them | A train that is away for a day stops the folding for a day. A reset that is concurrent with a fold still needs a mark. |
| A new kind of entry, which the reducer adds up | A snapshot or a copy brings a write twice, and a sum is not idempotent. |
| Tombstones in place of marks | A tombstone does not say how much it removed, and is reclaimed. A train that returns with 10 seen and 4 new would add 14. |
| A replicated list of the counted fields, in place of the filter | The first increment would make two writes, and scopes would have to carry the list. |
| Refusing a blind write that may set a counter | It is always exact. But a damaged train could then put no record at all in a collection that has a counter. |
| Naming a pulled array by its tag | A copy has another tag, so the member would come back after `accept-loss`. |
| One total for each writer, across restarts | See below. |

## Size follows restarts, and must

We wanted a counter's size to follow the writers alone. But any restart may be a rollback of the disk, and the lost end of the earlier run may arrive at any later time. Take two pasts. In one, a writer's runs A and B had added 5 and 3. In the other, they had added 3 and 5. A state that has folded the runs holds 8 in both. Now A's total of 9 arrives. The right sum is 12 in the first past and 14 in the second. So a state must remember each run, unless late increments always arrive one by one, which a snapshot does not promise. We chose the exact sum.

## What changed from the unreleased work

- **A pull removes only what it had seen.** There, a pull left a lasting "false" that also removed the member from an array that was put concurrently.
- **Clients' own running totals are gone,** with the tablets' origins that needed them.
- **A refused update takes the committer's usual way for a bad request,** which retries the others of its group one by one. That removed an undo log from every class that makes parts. It costs the group its shared fsync, so a client that keeps sending the wrong type slows the others.
- **A `latest` patch names its marks by its clock.** Under one name it hid an older reset's mark that went further, and increments that were cancelled came back.
- **No sum is wrong in silence** after [a blind reset](bugs/W66-blind-reset-keeps-increments.md) or [a fork](bugs/W70-forked-counter-has-no-exact-sum.md), apart from the forks that lose any kind of value.

## What is not exact

A `latest` write hides a clock's unseen increments only if all of them are older, since a total does not say when each was made. A `latest` put or delete also hides older marks that it had not seen. Keeping those would need an exception in the reducer, on the path of every catch-up.

## Wrong guesses

- A series was first named by its tick alone. Two branches of a fork then began the same series, and one was lost whenever only records were compared. The time was not enough either, since a reverted clock gives the same millisecond again. The first amount is now in the name too.
- Lists of branches were first joined by count and sum. Two branches that each add 1 have the same sums, so each total carries a hash of its predecessor.
- A fork's copy was first made to leave its original total alone, since a total may be there twice. But both branches write under one clock, whose newer stamp replaces the older. The second branch's original then replaced the first branch's later totals. Copies now remove their originals as for any value, and each branch's last total is copied whether or not it stands.

## Tests

`UpdateModelTest` holds random histories against a model that keeps every change by itself. `simulate --counters` makes each increment another power of four, so that the sum shows how often each has counted. It upgrades older replicas as it goes. `BlindCountersTest` and `ForkedCountersTest` script the two faults, and `CountersIT` uses real processes.

## Figures

These are CPU times of the merge code alone, on one core of a busy machine, and the best of six runs. "A field each" is what the manual advised before: every replica keeps its own field, and the reader adds them up.

| clocks that have added | stored bytes | a read, µs | an increment, µs | a field each: read | a field each: patch |
|---|---|---|---|---|---|
| 1 | 66 | 2.1 | 5.7 | 0.4 | 1.3 |
| 60 | 3,960 | 52 | 52 | 24 | 26 |
| 2,400 | 158,400 | 2,045 | 2,434 | 1,873 | 1,457 |

A set of 10,000 strings takes 12.1 ms to read, and 6.3 ms to add to. Increments that share a commit share one reading of their record. Two changes were measured, each by itself. An increment no longer adds up the other totals to learn its field's type, which took it from 3,467 µs at 2,400 clocks. Comparing strings without encoding them took the set's read from 19.5 ms.

A fleet without counters pays one look at each name of a block's shapes. `bench catch-up` with 2 million writes ran three times on each build, alternately, on a very busy machine. The train took 4.9, 5.5 and 5.1 CPU-seconds before, and 5.5, 6.1 and 4.2 after. The link carried 9.22 bytes a write on both. That shows no cost, but could hide one of a tenth. A first attempt made the new build look slower, because only the old one had its cache for quick starts. The first 40 fixed seeds take exactly the same steps on both builds.

Of the fresh seeds with `--counters`, six have failed, among about 2,400 with and without damage, scopes and the real store. In one, a fork's first set had left the logs, so an increment from before the snapshot counted twice, and the conflict had only a lower bound. No bounded counter can prevent that, and the check now allows that one increment if a conflict shows. In one, replicas differed while a fork's copies still left their originals. It passed once they no longer did, and was not traced further. Two were faults of the simulator: it reverted an older replica that then could not be upgraded, and it repeated a snapshot's writes under another clock. The fifth was a scoped train's log, and not a counter. The sixth, `--damage` seed 806279631787, never came to rest. After `accept-loss` a replica goes through its blind writes every few seconds, and each pass wrote their marks again. A pass now writes only the marks that the record lacks.

Later, 3 of 1,000 fresh seeds failed on 42294490. They were [N820](bugs/N820-probe-takes-two-writes-of-a-fork-for-one.md), [N821](bugs/N821-cancelled-increment-looks-like-a-fork.md) and a fleet with two copies of a depot. The check of a forked counter had also been looser than W70's proof. It now allows a conflict only if the writer has had to probe a peer's records, and the conflict's sum may lack only increments from after the revert.
