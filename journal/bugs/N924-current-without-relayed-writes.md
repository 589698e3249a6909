# N924. Far depots stay current without writes that a linked depot has had from a third

Status: mended

Found by: a model tester, on real processes of df9984c0.

## How it showed

Among 25 depots, 11 said `current` and 404 for up to 15 s after a linked depot showed the record. The window grew by half a second for each depot.

## Cause

A far link announced only a depot's share, which left out all that came from other depots, on the belief that those had announced it. One that is dead, or is linked only to a gateway, has not. Such writes were named only in whole maps, of which a depot sends two a second over all its far links.

This is not [N856](N856-current-without-a-restarted-depots-write.md), which we traced separately.

## Mend

For each stream to a depot that has not confirmed them within 250 ms, a share gains one *witness*: the last relayed write in the log that the receiver lacks. Streams keep the log's order, so whoever is beyond that receiver gets the witness after all the rest. That is about five heads at most, however far the fleet is behind, and needs no new field. The tester's script now gives 4.8 s, and 5.1 s when the first depot dies. `RelayedWritesTest` fails without it.

We rejected these by reasoning, since the last round's collapse came from work that grew in trouble:

- Adding every unconfirmed relayed head makes each share a whole map in an overload, on 59 links.
- Passing targets on to peers that hear the holder is the traffic that caused that collapse.
- The last write from each source is no witness. It may have reached the reader by another way, while an earlier one has not.

`simulate load` with 60 depots and 2,400 writers, before and after. Each figure is the median depot's for one second, in the worst period of 4 s after the first. Each case ran once, on a loaded machine, so we leave out processor times, which were no higher.

| case | steps | messages | control KB | saved KB |
|---|---|---|---|---|
| `calm` | 558, 558 | 160, 160 | 81.0, 81.0 | 0, 0 |
| `behind` | 558, 558 | 160, 160 | 81.9, 81.9 | 0, 0 |
| `calm --seconds=40 --faults=step:all:4:20:12`, during the overload | 84, 84 | 113, 113 | 74.8, 75.2 | 778, 780 |
| the same, as it recovers | 763, 793 | 249, 249 | 725, 725 | 468, 478 |
| `three`, which does not repeat exactly | 607, 613 | 211, 217 | 138, 122 | 321, 597 |

In the overload both were 93% `current` in the 4 s after its end, and all from then on. In `three` every other depot and train was `current` throughout.

## What is left

A straggler's witnesses count no more than its other announcements. A gateway of 0.5.0 names none. While a depot has no stream to another, as for about 3 s after its parent dies, it names none either. A receiver that has had the witness by another way delays the deadline until the next is chosen, half a second later.
