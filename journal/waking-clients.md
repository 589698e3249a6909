# Clients that waited for timers

A write with `wait_for=peer` took about 40 ms on loopback, a feed polled every 10 ms and a live query every 50. Each timer also protected something, so none could simply be removed.

## Waiting for a peer

Three timers lay in the way: a stream's rest of 40 ms, the receiver's gathering of up to 25 ms, and the 5 ms between a replica's looks over its parts. A prototype that set them all to zero took 4 to 6 ms, but a depot would then commit once for every message of every train.

- The sender skips its rest only while a client waits and nothing is in flight. That adds at most one message to each round trip.
- It then sends `ClientWaits`. This follows the writes as a message of its own, because a client registers its wait only after its write is saved, and the writes may have gone by then.
- The receiver gathers for one millisecond for each *other* stream that asked in the last second. One stream never waits, and from 26 on the depot's timer is just what it was. We first thought of a budget of early commits a second, but a crowd would always have spent all of it.
- An acknowledgement wakes the clients directly.

With 2,400 trains whose clients all wait, a depot therefore commits no sooner than its old timer allowed. A train can send one message for each gathering, 40 a second at worst where it sent 25, and each has a companion of a few bytes. With no waiting client nothing changes. `WaitingClientsTest` checks the lone client and a crowd of 26 in simulated time. No real fleet was run.

On a machine at a load of 70, the wait beyond a plain write was 1.5 to 9 ms, and a plain write itself took 3 to 13. So the target of 5 ms in all could not be shown: `bench interfaces` measured 11.5 and 12.1 ms, and 32 for the earlier build with less warming up. Its floor is two [durable commits](syncs-of-a-commit.md) and a round trip, about 2.5 ms on this disk. The three changes were not timed separately.

## Feeds and live queries

The store now says when it has shown a step, and which collections the step touched. A feed's event came 0.05 ms after the write's own answer. A live query's came 0.1 to 0.25 ms after it, or 2 ms if the query was still resting from its last run.

Waking everybody for every write would cost 2,000 subscribers a million wake-ups a second at 500 writes a second. So they are woken in rounds, and a round earns a rest of 40 µs for each feed and 500 µs for each live query that it woke. Those are the rates that 256 polling feeds and 100 polling queries had.

Each feed held its own causal context, which takes about 100 KB in a full fleet. They now share one, which lets 2,048 of them fit the heap's share for connections. One write reaches 2,000 feeds in 80 to 90 ms, because each feed still reads, renders and sends it for itself. Two thousand live queries were opened in a test, but not timed under writes.
