# N2. A write erases its own replica's conflicting value, unseen

Status: partly mended

Scripts: `contended-plain-writes-erase-their-own-conflicts`

## How it showed

A model testing d8a37b6d found it. A train's rating of 5 lost a conflict to a 1. On that train, `update`, or a GET and a PUT of the body, erased the 5 everywhere.

## Cause

A `keep` write replaced all its writer's values in a field. Those of earlier clocks it named on purpose. That of its own clock goes by the merge rules, which give a clock room for one value in a field.

## Mend

A value now replaces only the shown value and those in `resolves`, also in the removals for blind writes. If the running clock has a hidden value in the field, the commit is made again under a new clock (`SpareClocks`). The merge rules are unchanged, so this needs no feature level.

Both clients' `update` had a like mistake: the caller sees only the body, but a `null`, or TypeScript's `merge: "latest"`, also took the conflicts. They now refuse that with 409. A plain patch to `null`, a put without the field and a delete still remove every value that the replica holds, as they promise that the field is gone. The crews' page and the status page name or check every value already.

## What is left

Every replica keeps every clock for ever. By an estimate that was not measured, the standard workload would open some hundreds of thousands a day, and a record that all replicas patch would gather conflicts without end.
So once a fleet has 1,000 clocks, as any large fleet has, a process opens at most eight a day for writes without a condition. Beyond that, such a write still replaces its running clock's hidden value. Conditional writes, and so `update`, have no limit.

Contended conditional writes open clocks without any bound: a tester saw about seven conflicts a second on one field that two replicas updated in a loop. `SignedMap.MOST_OWN_CLOCKS` and `RunningClock.MOST_REMEMBERED` assume few clocks, and nothing has been tested beyond them.

Two other ways were thought through, and not built:

- Copying the hidden value to one spare clock needs few clocks. But the copy has a new tag, so it would survive a concurrent delete or `resolves` of the original.
- Several values for one clock need tombstones that name one write, where today's reach all of a clock's earlier writes. That changes blocks, pages, projections and large records, behind a feature level. It is the full fix.

## Two bugs that the mend caused

- **A replaced value stayed as a conflict.** A damaged train put a record, restarted and put it again. If the two blind writes were admitted apart, the first one's removal looked like somebody's later change, so the second removed nothing. `StoreFaultTest` failed now and then. The writer's own highest value now counts as shown whatever tombstones came later, as `OwedRemovalsTest.aBlindValueIsReplaced…` shows.
  That gives back a part of the mend: a blind write can again erase its writer's hidden value, if the value that hid it has since been removed. `BlindTwinTest` finds that at seed 944, which is now expected to fail, and otherwise allows it as it did in d8a37b6d.
  Recognising a removal by the tombstone with which it replaces itself was tried, and failed: a removal that empties the record is a plain delete. A full cure needs a blind value to be recognisable in the record.
- **New clocks starved a heavy write.** A tester found that contended `update`s made an unrelated heavy batch take 16 s in place of 1 s, since each new clock made its draft stale. A group that needs a clock now waits for the draft, along with any other requests in that group. `OwnConflictsTest.aNewClockWaits…` shows it.

## Test

`OwnConflictsTest`, `MergeRulesTest.aWriterSparesItsOwn…`, `TidelineTest.anUpdateRemovesNo…` and the TypeScript test of edits in a tunnel. The finder's script passes.
The store's `Model`, `audit/oracle/model.py`, `check-exactly` and `history_oracle.py` all demanded the old rule, and were changed with it.

## Cost

Each spared value costs a clock, which is 70 bytes of every replica's memory: at worst 490 MB a year for 2,400 replicas that all use their eight a day, and more under contended conditional writes. Fields that nobody resolves keep more conflicts.
After damage, a writer's own replaced value can now stay as a conflict in the same cases as another writer's can.
