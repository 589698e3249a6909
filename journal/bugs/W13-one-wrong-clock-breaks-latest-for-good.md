# W13. One write from a clock that is years ahead spoils `latest` for good

Status: partly mended

Scripts: `depots-wrong-clock-spreads-to-its-trains`

## How it showed

One write from a clock that is years ahead spoils `latest` for good. `one-wrong-clock-breaks-latest-for-good`
Every replica adopts that stamp, and from then on an older reading can erase a newer. Trap: a later write to that same record must still win, and `latest` writes read nothing. Design it with S2.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

**The stamp stays in its record.** While the store's highest stamp is over a minute ahead, a write reads its record and outranks only that (`StampChooser`). What a `latest` write hides stays in its record for good, so the record is enough.
A clock must remember the stamps that it gave in such records. After 65,536 of them the writer opens another clock.

**That record is not spoilt for good either.** Counting on from such a stamp lets the replica that wrote most win. So a write takes the next stamp whose low 31 bits are its own time in milliseconds (`Stamps.nextAfterFarAhead`),
and all who have seen it are ranked by time again. That is a step of up to 33 s, which from an honest stamp would put the whole fleet ahead. So it is taken only if another clock has agreed with the writer's since it started,
or the stamp is five years ahead of a possible time, or the step is under a quarter of a second. Otherwise the write counts on, and may lose to an older one: alone, it cannot tell a stamp that is ahead from a clock that is slow.
Those bits wrap every 25 days, so two writes that are an hour apart are still ranked wrongly one time in 600, if the record has had no such write for that long. Each further write in one millisecond counts as a millisecond later.
A wider span was tried first. It did not wrap, but its step was of hours, and so could not be taken for a stamp that was under a day ahead, or by a train that had restarted in a tunnel.

**A record that cannot be read gets 503,** while some stamp is far ahead. It used to get the highest stamp, and so beat later writes. A stamp from the wall clock would silently lose if that record is one of those ahead, and only the record can say.

**Whose clock is wrong is put to a vote.** To a slow replica every honest stamp seems far ahead, so it must go by others' time, and trains used to follow any depot. Now a depot takes the largest group of clocks that agree,
and tells its trains (`FleetTime`, [the protocol](../../docs/protocol.md#heartbeats-and-the-state)). Clocks from before 2025 have no vote, so trains that all woke in 1970 take nobody with them. A replica whose time falls opens another clock, and so leaves its high stamps behind.

A train that has agreed with one depot, and whose clock has not been set since, does not follow another, or another run, on its word alone. That is two clocks against one.
It remembers the last two runs that it agreed with, so one is left to speak against the other if that steps ahead. A train that has stood still hears such a step too, and must follow. A heartbeat has the depot's steady clock as well, which tells the two apart: setting a wall clock does not move it.

**What is left cannot be mended.** Take a depot and one train, both started afresh, whose clocks differ by an hour. If the train is slow it must follow, or it loses to older readings. If the depot is ahead it must not.
Every clock reading, message and file is the same in the two cases, but for a shift of true time that neither can see, so any rule is wrong in one. A jump of the wall clock decides nothing, since a clock that is put right jumps too. Nor does the time of the last save.
Nor would it help to save a witness across a restart: a train's clock may lose any time while it is off, so the train hears the same if it is now slow. And a train that has met only one run hears the same from a clock that steps ahead as from one that is put right, if both were slow alike.
The same holds if most clocks are wrong alike. The rule chosen bounds the harm: on one depot's word a train moves by at most a day, so nothing is spoilt for longer, and beyond that only a wrong clock's own writes can lose.

Nor can ranking be made exact in the records that a wrong clock wrote to. Take a writer that has restarted and heard no clock, and finds a stamp an hour ahead. It sees the same if it is itself an hour slow, and then a step puts every sound clock's later writes behind its own, which the history check caught when it was tried.
And with a witness, a step must stay bounded for the same reason, so there are only so many stamps to choose from, and no bound on the times to be ranked. Two writers that have not heard from each other must therefore sometimes choose in the wrong order. A coarser unit would only move that from writes that are days apart to ones that are close.
A write that was made before its writer had seen a stamp from far ahead also loses to it, as it must if stamps are to rank writes the same everywhere.

## Test

`WrongWallClockTest` has a case for each rule but the 503, which is in `StoreFaultTest`, and the new clock after 65,536 records, in `LiveValueCacheTest`. `StampAudit` knows every stamp exactly, in all simulated runs.
`lab/planted/stamp-from-far-ahead-spreads.patch` puts the bug back, and the second random seed caught it. The three cases of a depot that is ahead and writes, that of the very record, and that of the 503 fail at 85565ec.
The script as it was, with a depot ten years ahead and two trains, passes with and without its write. So do both modes of `one-wrong-clock-breaks-latest-for-good`, and a train that is two minutes slow still wins. The script now shows what is left.

## Attack

Of the first mends: random writes of every kind, with one clock ten years ahead, ended the same on this build, 0b2edc2 and 0.1.0, by delta and by snapshot. One mend made a slow train lose to an older reading, and the next let a depot that is ahead spoil its trains' stamps. The vote answers both.
The votes held with a depot an hour and ten years ahead, and with its clock put right in place. The first ranking by time failed in the two cases named above, which are mended.
The second let any clock take the step, and the history check found a slow one putting the fleet 16 s ahead (`WrongWallClockTest.aClockThatIsSetBackPushesNoStampAhead`, which fails on it).
It also found a train following its depot for the second before its own vote broke a tie. A train now waits to be told (`aTrainThatWillBreakTheTie…`, which failed before).

A later attack: The vote held with a depot that was an hour or ten years ahead, also after it was put right while running, and reclaiming lost no write. In the wrong clock's own records an older reading still won if the error was under a day, which was mended and rechecked. It also won after a batch of 10,000 writes to such a record, which was not rechecked. A slow train that had restarted in an idle fleet lost to an older reading; that was mended and rechecked.

The history check (seed 9121, D46) had a depot restart a day ahead, and hear only one train for 2 s. That train followed it, though it had agreed with the depot's last run. It no longer does (`aTrainThatHasAgreedWithAClock…`, which failed on every seed before).
A tester confirmed that, and showed that the train still follows if it has restarted too, or if the new run starts right and then steps ahead. The first is the case of the proof. The second is mended (`norOneThatRestartsRightAndThenStepsAhead`, which failed on every seed before). `FleetTimeTest` has the train that stood still, which two witnesses alone would have left slow.

Against the two witnesses: a depot that stepped ahead was not followed, where the earlier build was. With both clocks an hour slow and the depot's put right, the older reading won on both builds.

## Cost

Until the wall clock has caught up with such a stamp, every `latest` write reads its record, and gets 503 if that is damaged. Every `keep` write reads it twice. That was not measured.
A write no longer outranks far-ahead writes to *other* records. A replica whose wall clock is far behind, and that has not linked since it started, stamps with its own time. So does one that is over a day slow, if no two clocks at its depot agree, or that depot runs an earlier release.
A train whose clocks both stood still follows no new run of a depot until some other clock agrees with that.
Protocol 5 has `FleetClock`, which is sent only while clocks differ. Trains of 85565ec still follow their depot.

## Attempt to refute

Another model [reviewed the argument](../checks/refutations.md#w13) that the rest cannot be prevented. It stands.
