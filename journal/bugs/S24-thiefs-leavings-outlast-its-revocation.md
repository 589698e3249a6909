# S24. A thief's half-sent snapshot, and its forged report, outlast its revocation

Status: mended

Scripts: none

Found by: the helpers who attacked the mends of S15 and S17, by reading.

## How it showed

The helpers who attacked the mends of [S15](S15-one-clock-defined-twice-parts-two-depots.md) and [S17](S17-thief-retires-an-absent-depot.md) suspected both by reading, and the tests below showed them.

1. A stolen train sent a depot the start of a snapshot. The depot was restarted, the thief was revoked, and the piece stayed. In S15 such a piece had stalled a depot, since an honest source goes on from it towards a map that nobody has.
2. A stolen train called as a depot, and passed on an empty report in the name of the last of a chain of five, with the highest sequence number. After the revocation, the three depots furthest from that one still heard of no train that linked there.
   Depots also go by reports for who is in reach and who is retired.

## Cause

1. That a caller had added to the transfer was known only in memory.
2. Of two editions of a report the higher number counts, and nothing says who made it.

## Mend

1. It is saved in `log/incoming-caller` (`TransferCaller`). A transfer that is complete is not installed after a revocation either.
2. At a revocation, and at each start once there has been one, a depot doubts every report that came by way of a third. It asks for each again, whole, from the linked depot that is nearest to its author, and takes that whatever its number.
   It passes no doubted report on meanwhile, so the real one spreads outwards from its author. A report whose author is out of reach is doubted until it is back.

A depot of an earlier release keeps the forged report, and passes it on, until its author restarts. So does one that has not heard of the revocation. Names that the thief made up stay in the view as silent, until they are retired.

## Test

`DisputedTagsTest.aSnapshotThatTheThiefLeftHalfSent…` and both cases of `ForgedReportTest` failed before the mend.

## Attack

A train's snapshot to a wiped depot met two revocations, with and without kills, and the depot ended with all 5,000 records. A chain and a ring of five depots, with revocations on both sides of a partition, restarts and wipes, always came to the right view, though in the chain that [sometimes took 11 s](../suspicions.md#not-settled-yet). No forged report or half snapshot was tried with real processes.

## Cost

One small file, which earlier releases ignore. No new message. Depots that are all linked to each other fetch nothing more, except perhaps a second copy of a report at a start.
While two depots differ in their revocations, a new link between them waits 10 s before it fetches thirds' reports.
