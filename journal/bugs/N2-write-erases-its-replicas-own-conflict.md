# N2. A write erases its own replica's conflicting value, unseen

Status: mended

## How it showed

A model testing d8a37b6d found it. A train's rating of 5 lost a conflict to a 1. On that train, `update`, or a GET and a PUT of the body, erased the 5 everywhere.

## Cause

A `keep` write replaced all its writer's values in a field. Those of earlier clocks it named on purpose. That of its own clock goes by the merge rules, which give a clock room for one value in a field.

## Mend

A value now replaces only the shown value and those in `resolves`, also in the removals for blind writes. If the running clock has a hidden value in the field, the write is marked as *sparing*, and replaces only what it names. A later write removes such a value with a *span*, a tombstone that starts after the value that must stay. A span acts only on sparing versions, which remove nothing by themselves, so any part of a record can still be reduced alone. Both need feature level 2.

A blind write is sparing too, once a peer's newer value has reached its record during the refill (`BlindConflicts`). `BlindWritesTest.aBlindValueThatLoses…` fails without that.

The first mend changed no merge rule, and made the commit again under a new clock (`SpareClocks`). That opened clocks without bound for conditional writes, erased values once a large fleet's daily allowance was used, and copied every edit. It now serves only a fleet that has an older member.

Both clients' `update` had a like mistake: the caller sees only the body, but a `null`, or TypeScript's `merge: "latest"`, also took the conflicts. They now refuse that with 409. A plain patch to `null`, a put without the field and a delete still remove every value that the replica holds, as they promise that the field is gone. The crews' page and the status page name or check every value already.

## What was left in 0.4.0

Both cases are gone, the first because this release links with no older build.

**Until every member is upgraded,** the first mend's limits remain. Once a fleet has 1,000 clocks, a process opens at most eight a day for writes without a condition, and beyond that such a write replaces its running clock's hidden value. Conditional writes open clocks without limit. `OwnConflictsTest.beforeTheUpgradeAPlainWriteSpares…` shows the loss, and is expected to fail. Lifting the limit would stop it, but every replica keeps every clock for ever, and programs that contend for one field could open several a second for the weeks of an upgrade. We kept the limit.

**A blind write [no longer guesses](../blind-writes-never-guess.md).** Until that decision, it took its writer's own highest value for the shown one in three cases of doubt: the value that hid it was removed by another damaged replica's blind write, or its tombstone has been reclaimed, or `accept-loss` gave it up. The same holds in a record of over 512 KB. Keeping the value instead would leave a conflict in every record that a damaged train rewrites during a long absence. `OwedRemovalsTest.aWritersOwnHiddenValueStillGoes…` shows it.

We tried keeping it. The attempt chose no shown value in doubt, and passed over no tombstone, by two changes in `OwedRemovals`:

    -  if (!set.isEmpty()) {
    +  if (!set.isEmpty() && choosesShown) {
           scan.chooseShown();
    -      scan.shown.values().removeIf(rank -> !choosesShown && !former.isOwn(rank.tag()));

    -      && !(former.isOwn(highest.tag()) && removalClocks.contains(tombstone.removerClock()))

That kept the hidden value. But it brought back the first of the two bugs below, and left a replaced value as a conflict where nothing had ever hidden it. `OwedRemovalsTest.aWritersOwnShownValueGoes…` and the expected failure give the admitting replica the same record and the same needs, and one demands a removal while the other forbids it. So no rule that reads only those is right in both. The loss also needs an unresolved conflict whose winner is removed meanwhile, while the false conflict would come with every rewritten record, so the attempt was not merged. It was not run on real processes. A fix needs evidence that survives the damage, such as a list in the outbox of the writer's own hidden values. That has not been built.

Two other ways were thought through, and not built:

- Copying the hidden value to one spare clock needs few clocks. But the copy has a new tag, so it would survive a concurrent delete or `resolves` of the original.
- A pool of clocks for each process needs no new merge rule. But it needs as many clocks as one field has hidden values, and contended writes make those without bound.

## Two bugs that the mend caused

- **A replaced value stayed as a conflict.** A damaged train put a record, restarted and put it again. If the two blind writes were admitted apart, the first one's removal looked like somebody's later change, so the second removed nothing. `StoreFaultTest` failed now and then. The writer's own highest value now counts as shown whatever tombstones came later, as `OwedRemovalsTest.aBlindValueIsReplaced…` shows.
  That let a blind write erase its writer's hidden value, if the value that hid it had since been removed. Every removal now replaces itself, even one that empties the record, so its tombstones can be told from a client's. Only those are passed over. `BlindTwinTest` found the loss at seed 944, and no longer excuses it.
- **New clocks starved a heavy write.** A tester found that contended `update`s made an unrelated heavy batch take 16 s in place of 1 s, since each new clock made its draft stale. A group that needs a clock now waits for the draft, along with any other requests in that group. `OwnConflictsTest.aNewClockWaits…` shows it.

## Test

`OwnConflictsTest`, `MergeLawsTest`, `MergeRulesTest.aClockKeepsEachValue…`, `TidelineTest.anUpdateRemovesNo…` and the TypeScript test of edits in a tunnel. The finder's script passes. `OwnConflictsTest.amongManyClocks…` replaces the script that showed the daily allowance.
The store's `Model`, `audit/oracle/model.py`, `check-exactly` and `history_oracle.py` all demanded the old rule, and were changed with it.

## Cost

Blocks, pages, stores and salvaged lines have new forms, which older builds refuse. So an older build that joins after level 2 cannot catch up until it is upgraded, and none opens an upgraded folder.
A field that nobody resolves keeps every value that lost, and no longer one for each clock. Before level 2, each spared value costs a clock, which is 70 bytes of every replica's memory.
After damage, a writer's own replaced value can now stay as a conflict in the same cases as another writer's can.
