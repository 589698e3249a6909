# S2. One forged stamp makes every write in the fleet fail with 500, for ever

Status: mended

Scripts: `one-stamp-stops-all-writes-for-ever`

## How it showed

One forged stamp makes every write in the fleet fail with 500, for ever. `one-stamp-stops-all-writes-for-ever`
`Stamps.isLegal` accepts a stamp whose successor `BlockBuilder.offer` refuses. Traps: a lower constant only moves the edge; snapshots carry stamps too; refusing by the wall clock breaks invariant 5.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Stamps from 3 × 2^61 on, which earlier releases refuse, are now kept for successors. One is accepted only if it lies no further above that than the number of writes held before it (`Stamps.isReachable`), in deltas, tails and snapshots.
Each write raises that bound by one, so whatever is accepted can be outranked, no honest peer is refused, and no wall clock is asked. `Stamps.next` never gives an illegal stamp.
With the mend of W13, such a stamp also stays in the records that the thief wrote to.

A forged snapshot that claims 2^61 writes, under 131,072 made-up clocks, could still reach the last stamp. That would pin `latest` values in the records that it names, and was not tried.
Such a snapshot also made the count of missing writes overflow, which ended every link for good. Counts now stop at 2^62, and at 2^60 in messages (`ClockMapTest`, `ExtremeFieldsTest`).

## Test

`ForgeryTest.theHighestStampThatIsTakenCanBeOutrankedOnEveryReplica` fails at 0b2edc2. `one-stamp-stops-all-writes-for-ever` passes.

## Attack

One forged snapshot with 530,000 made-up ancestors overflowed the count of writes, after which every train dropped its link for good, revocation or not. That was mended and rechecked.

A later attack: A thief's stamps that go down and up within one clock, and the highest and lowest stamps on `latest` puts and deletes, did no harm to later writes, deltas, snapshots, backups or restarts.

## Cost

After such an attack, earlier releases cannot take or open a write that outranks the forged one. They could take no write at all before.
