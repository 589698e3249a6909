# Ranking the writes that follow a stamp from far ahead

## The problem

A write must outrank what its replica holds of its record. After one write from a clock that is years ahead, the stamps of later writes to that record cannot be their times.
[Two earlier rules](bugs/W13-one-wrong-clock-breaks-latest-for-good.md) put the time in the low bits of a higher stamp. That step was unsafe for a writer that had heard no other clock, and its bits wrapped.

## Options

Only the last was built. The figures of the others are arithmetic.

| option | why it lost |
|---|---|
| A step of a quarter of a second, with the lead on a logarithmic scale. | It needs no witness, but ranks only to 150 ms at a lead of a day, and to 9 minutes at ten years. |
| Put an era in the top bits, and the true time below. | A write in the higher era beats every later write that has not seen it, for ever. A clock two minutes fast would cost a train its whole tunnel. |
| Remove the far value, and take an ordinary stamp. | A removed `latest` value goes on hiding lower ones. If it stopped, replicas that had already dropped those would differ from the rest. |
| Open a clock whose id is the time, since ids break ties. | A clock for each write, and the lineage forgets none. |
| A second number in a column of its own. | A new column in blocks, runs, pages and entries. And a second wrong clock spoils the second number. |
| **A list of substamps, in the cell of the user's name.** | Chosen. |

## The design

A `Rank` is a stamp and up to eight substamps, compared like a word. A write keeps those leading numbers of its record's rank that are far ahead, and adds its own time. So it needs no step, and no witness for its clock.
A slow clock, to which every honest stamp seems far ahead, now moves no stamp at all. Beyond eight wrong clocks in one record, the stamp rises by one and the list begins again.

The cell for a user's name was already optional in every format, and was already kept by every copy of a write. It is now a `Byline`: the name, and then `+` and a decimal number for each substamp. So ordinary writes have exactly the bytes that they had, and old data needs no migration.
An index row inverts its stamp if substamps follow. `salvage` prints a rank in the same way. The packed size of substamps was not measured. It is 19 bytes each before packing, and only in records that a wrong clock wrote to.

Release 0.3.0 cannot read that cell, so substamps wait for feature level 2. Until then a writer follows exactly the rule of 0.3.0. The rule that came between, with its two spans, is deleted.

Stamps can now tie between a write and one that it had seen. So code that chooses between versions must compare ranks. Three places compared stamps alone: the fast path for `latest` patches, the indexes, and `OwedRemovals`.

## Tests

`RankTest` draws 1.2 million pairs of writers that have heard no clock, and none is misranked. `WrongWallClockTest` has a restarted writer, two wrong clocks, and a write just after the wrong time.
`StampAudit` knows each rank exactly in every simulated run. `ProjectionStateTest` and `QueryEngineTest` cover the indexes.
