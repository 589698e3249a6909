# C35. At a narrow link, a queue of trains ends late, and those that wait are slow to have their writes confirmed

Status: mended

Scripts: the audit's `a_queue_at_an_unstated_rate`

## How it showed

That scenario (seed 740377966) failed at 897b68f and again at 123e01a, both times on a crowded machine. The six trains were current after 50 to 81 s, where half should be early,
and `wait_for=peer` on a waiting train ran out after 5 s. No write was lost, and no answer was wrong. At 85565ec it passed twice on a quiet machine, with waits of up to 3.2 s.

## Cause

A message was a megabyte however narrow the link, and a stream began with a window of a megabyte. So a backlog that was stopped left up to ten seconds of its share on the way, ahead of its train's confirmations,
and went on taking from those that had been chosen. A probe could do that at 0b2edc2 too. The trial turns of [C3](C3-eight-weak-trains-starve-a-healthy-one.md) did it to every train in the queue.

## Mend

Where a depot has several backlogs, and at most ten run, each starts with the smallest window, and starts so again after a wait. A message is at most a quarter of the window, and a block that is over twice that goes in parts.
A first attempt, which made only the messages of trials small, failed the scenario when a probe stopped a train.

The same work mended the faults by which `DepotLinkTest` and `SlowDepotTest` failed on other seeds. [The journal](../depot-link.md#faults-that-only-other-seeds-showed) has them.

## Test

`WeakLinksTest.aTrialDoesNotHoldUpTheConfirmationsOfAWaitingTrainsWrites` fails at 85565ec, and passes on twenty seeds. The scenario, with its limits unchanged, passed on that seed and another at a load of about 90 on 32 cores.
The longest wait for a confirmation was 2.0 s, and the third train was current after 54 and 56 s of 81.

## Attack

The first mend sent blocks in parts to every weak train, which cost nine times the processor for each byte, and a healthy train beside 700 weak ones took 82 s where it had taken 10. That was mended and rechecked (2 s). Four trains, two of older releases, took a backlog in parts over links that were cut every few seconds, with no hole and no duplicate.

## Cost

A backlog that starts beside others takes two more round trips to reach its rate. One that gets less than about 30 Mbit/s is sent smaller messages, and the depot unpacks a large block once for each part.
The first version did that for any number of trains, and 700 weak ones cost the depot nine times the work (`WeakLinksTest.manyWeakTrainsAreSentWholeBlocks`, which fails without the limit).
