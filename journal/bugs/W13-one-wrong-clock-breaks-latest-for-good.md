# W13. One write from a clock that is years ahead spoils `latest` for good

Status: partly mended

Scripts: `depots-wrong-clock-spreads-to-its-trains`, `fast-clock-outranks-later-writes unseen`, `fast-clock-outranks-later-writes feed`, `fast-clock-outranks-later-writes own`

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

## Since: the wrap

The argument above that ranking cannot be exact was too broad. The wrap came from not telling a derived stamp from the original. A derived stamp now has the top bit of its counter set, and is followed within its span. From an original, the span is fixed by that stamp alone. It holds 12 days at one millisecond each, for a step of at most 66 s. For a stamp that is further ahead it holds 139 years, for a step of at most three days.

`FarAheadStampsTest` draws 200,000 pairs of writers for each of six leads. The old rule misranked 115 pairs at a lead of 90 minutes, and 9,230 at 31 days. The new rule misranks none within the times below.

| option | why not |
|---|---|
| One span of 33 s, with time on a logarithmic scale. | By arithmetic it ranks only to 19 s at a lead of ten years. Any unit above a millisecond also lets a busy record's writer count ahead of the time. |
| Always the long span. | A clock that is two minutes ahead would put its records two days ahead, and every write that had not seen them would lose for that long. |

Two right clocks can still be misranked in such a record:

- **A writer that has heard no other clock since its start** counts on from an original, or from a derived stamp that is over 4.5 hours old, as before. It sees the same if it is itself slow.
- **The wrong clock was over 12 days ahead, and those last 12 days have begun.** The span changes then, and can wrap once more. That affects only writers that have seen no write to the record for 12 days, or none since the original.
- **One of the two stamps was made by release 0.3.0,** which places the time otherwise.

With one number as the stamp the second case cannot go. A rule without such a change must rise with the time, so its step at a lead of ten years is no larger than at a lead of one minute. Either that step is hours, or it has too few stamps for ten years of milliseconds. **None of the three is impossible for every system:** a stamp with a second number for the wall time would need no step at all. That is a new format for every value, and was not built.

## With substamps

[Substamps](../substamps.md) end the first two of those cases, and the third once a fleet's upgrade is over. These are left.

**Impossible: one of the two writers runs release 0.3.0.** All replicas must then rank by the stamp alone, or they would differ. After a stamp S from far ahead, that release writes S + 1 if it has heard no other clock, whatever the time. In one past it wrote before the upgraded writer, and in the other after it. The two were apart, so the upgraded writer chooses the same stamp in both, and every replica later holds the same stamps in both. One past is misranked. The default is the rule of 0.3.0 itself, which ranks two witnessed clocks rightly unless its bits wrap. Two upgraded writers in such a fleet use it too. The deleted rule wrapped less often for them, so that part is a choice, which ends with the upgrade.

**Impossible: the writer has not seen the stamp.** Its write loses to the wrong clock's, as before, and so to those that follow that one. The same stamps arise if the stamp was right and this writer is slow. As for S16, that is a proof only where no comparison of clocks tells the two apart.

**Not impossible: the stamp is under a minute ahead.** That includes the last minute before a distant stamp. All writes then count on from it, so of two concurrent writes in that minute the busier replica's wins. Substamps would cure that too. But in a large fleet some clock is always a little ahead, so nearly every write would carry one.

**Not impossible: the far value has been deleted.** The record then forgets its stamp, so the next writer is like one that has not seen it. It can lose to an earlier write that had not seen the delete. A tombstone with a stamp would cure that.

## What can be promised

Both of those last cases need a wrong clock, concern only writes that had not seen each other, and misrank them by no more than that clock's error. No system can promise a smaller bound. Two cut-off writers whose clocks have drifted apart by some error leave the same stamps as two right clocks that wrote in the other order, if the writes are closer than that error.
So a cure would set some pairs right, but would leave the promise as it is: *concurrent writes are ranked by time if they are further apart than the worst error among the fleet's clocks*. We take that as the meaning of "newest", and keep both cases in the known issues. This is an argument about the bound, and no proof that these particular pairs must be misranked.

## It is back for writes outside a scope

A scoped train cannot read the stamps of a record that it does not hold. Since 1275aa98, it ranks such a write above the highest stamp of all that it has caught up on. So one write from a clock that is ten years ahead puts every later write outside a scope ten years ahead, in any record.
A `latest` write then hides the newer values of writers that had not seen it. Histories 18021 and 18025 of [the third check of 8 January](../checks/2027-01-08-third.md) found this.

It has no proof. A damaged replica avoids it with `UnstampedParcels`, but those are stamped by their writer once it can read the record, which a scoped train never can.

## Since blind writes are raised where they are admitted

[The journal](../raised-writes.md) has the fixes for writes outside a scope, for stamps under a minute ahead, and for a deleted value. The tests are in `WritesOutsideScopeTest` and `WrongWallClockTest`. These are left, beside the impossible cases above.

**Writes that are under a second apart may be ranked either way.** A clock that is half a second slow, behind a link that delays one direction by that much, sends and receives the same heartbeats as a right clock behind a link that delays the other. So no comparison of clocks can promise less. This is a proof about the bound. A given pair that counts on from one stamp could still be set right.

**Not impossible: a fast clock deletes its own value without knowing that it is fast,** as after a restart in a tunnel. The record then forgets the stamp. So it does once the delete is reclaimed. A rank in every delete's tombstone would cure the first.

**Not impossible: two depots that are cut off from each other disagree on raising a write.** That needs a third write, which followed the stamp and has reached only one of them. The copy then outranks the writer's next write, if only the other depot admits that one. This was found by reading, and has no script.

**Accepted until the feature level rises:** a copy cannot name its origin. If two replicas admit one blind write, it then shows twice as a conflict, and a delete may miss a copy.

**Not impossible: a raised copy is not its writer's own value.** If it has become a conflict, that writer's next write leaves it, where it would replace the original. History 19011 found this, and the script's mode `own` shows it.
