# The causes of some failing seeds

Each was read from a trace on the commit named, since seeds shift.

| seed | commit | cause | outcome |
|---|---|---|---|
| `--revocations 149763382792` | 46954168 | The only depot was wiped, and reached only trains of 0.3.0, which keep no roster. | The third case of W24. The wrong answer stays, and [the audit changed](changed-tests/seeds.md). |
| `--revocations 149763382670` | 46954168 | A wiped depot's clock was 12 hours behind, and only two targets remembered its earlier date. | ebc365fb fixed that cause. Its test has a train that waits, where here two depots did. |
| `--files 129` | 53bea6b5 | A wiped depot lacked only settled writes of one train, which had cut them from its log and had no signed map of them. | Fixed: `OwnWritesProofTest`. |
| `--damage 9100172` | a saved trace | Depots handed reissued parcels back to each other. | 40501522 fixed that cause. |
| `9300038` | 5f385033 | Parked parcels needed each other, in a run with reverts and clones. `accept-loss` saw every need in the outbox, and freed nothing. | Fixed: `CircularNeedsTest`, which plants the circle. That reused tags made it is an inference. |
| `--damage 2274` | 15656879 | A refill of the log ran out of room, so the cutoff was raised above unsent writes that had been copied. They then counted as gone from the log, and were dropped. The store and the outbox still had them. | Fixed: `RefillOnAFullDiskTest`. |
| `1359` | 15656879 | `accept-loss --force` waived signatures on every link, and a thief's waiting write was logged. | 8c1f90e2 fixed that cause: `acceptingALossLetsInNoForgeryThatIsWaiting`. |

## Proving a train's own writes

A depot takes a train's snapshot only if it lacks a write that a depot has signed for as settled. A train never asked for such a signature for its own writes.
It now does, at most every ten seconds, and its log keeps settled writes past their retention until it has one. The log's size limit and a full disk still cut them.
`accept-loss --trust` is still needed after such a cut, or if the writes left the log before they settled and the train left before its next request.

The first attempt kept the parcels instead of the log. It failed its test, because a replica offers only unsettled parcels. Its code is below.

That attempt was later completed, and the size limit no longer needs `--trust`: see `--files 1071945028` below.

## The second round

Each of these tests was run without its fix, and failed.

| seed | commit | cause | test |
|---|---|---|---|
| `754428766237` | 268bfb72 | A wiped depot among replicas of 0.3.0 learnt that its name was known only from a peer that held its writes. It forgot that once the writes were back, and held no roll call. | `RollCallInAnUpgradeTest` |
| `--revocations 355886026018` | 0a6d424c | A depot was wiped before any other had its entry. A train's entry named it as a contact, which nothing looked at. | `UnrecordedMemberTest` |
| `--revocations 355886025859`, `--files 433664600` | 0a6d424c, 8f0fd7de | Copies that `accept-loss` made were held back for `--trust`. So the originals stayed, and the next `accept-loss` copied them again. One `--trust` also freed only the certificates that admission had reached. | `OrphanedParcelsTest` |
| `904112049` | 63173b44 | A depot dropped the parcels of reissued writes while a snapshot was bringing the originals. The drop is inferred from the receipts. 778000230 looks the same. | `OrphanedParcelsTest` |
| `--damage 284986044802` | 0a6d424c | A train's parked writes came back in a neighbour's stream, and were in the log a moment before the loop counted them. An earlier fix had covered only admission. | `UnsentBlindWritesTest` |
| `--files 18561960089` | 0a6d424c | A reverted depot lost a file and kept its run's id, so nobody asked it again. Depots now ask about 32 files a second, in turn. | `FileCustodyTest` |
| `--files 1071945028` | 8f0fd7de | The only depot was rolled back, and a train's full log had dropped settled writes that nobody had signed for. The train now keeps those parcels, and takes them for unsettled again at a depot that lacks them. | `OwnWritesProofTest` |
| `--damage 748365214` | dd6db70b | Two sources in turn ended their snapshots, probably on a lost chunk, and a spare store waited 5 s after each though another source was ready. 778000201 looks similar. A train has one source, and still waits. | `SpareStoreTest` |
| `--reverts 3304` | a build that never landed | A depot of 0.3.0 ends the wait for any holder that it can reach, even through the asker. It needs no fault but a slow link. It is no longer asked about holders that lie beyond an upgraded depot. | `BacklogDatesTest` |
| `--reverts 1586` | likewise | A depot that was overdue with a position, and no map, named no lag. Its train said `current`. A train now shares its depot's `catching-up`. | `BacklogDatesTest` |

**`FetcherTest` had no regression.** A change of timing showed that the send window overshoots. A confirmation describes the window of a round trip ago, so about 1.4 s of a slow link was on the way when the fetcher failed.
Over 30 seeds the depot sent a median of 740 writes for a backlog of 600, and one seed sent 785, against a limit of 780. With growth held to what the measured rate justifies, the median was 718 and the most 765.
That first version also stopped a live stream's window from growing, which failed `DepotLinkTest`, so the bound now applies only to a window that is at least half full. The 30 seeds were not repeated after that.

**From the promise check.**

- *History 17034.* A restoring depot's first map had the grace of live writes, for up to 100,000 writes of any age. Removing the grace keeps D49, but failed `ReplacementIT`: a healthy depot said `catching-up` for 1.3 s. The two promises conflict there. The grace now needs every write to be under 10 s old, and **D49 is still broken for such writes**.
- *Histories 17025 and 17105.* The metadata now has a copy of the feature level. Working the level out from the saved roster needs no new field, but fails whenever a member is joining.
- *History 7.* It has the symptoms of 355886025859, and its operator never ran `--trust`. The command now says when that is needed. A new run of seed 7 passed, but needed no `accept-loss`, so it confirms nothing.
- *D58 beside a depot of 0.3.0* stays. That depot sends a train the same receipts whether or not it has passed a write on to a second depot. Keeping the parcel costs disk, and dropping it could leave one copy.

## The third round

Each of these tests was run without its fix, and failed, except `StrandedWriterTest`, which names a new wait.

| seed | commit | cause | test |
|---|---|---|---|
| `--damage 308961456` | dd6db70b | Under TLS a train's snapshot was taken only if the log lacked a settled write, and a damaged store's log lacks none. So a fleet's only depot never replaced a store with a bad block. A spare store may now come from a train if no linked depot could fill it. | `SpareStoreTest` |
| `--counters 5484` | a756840c | A depot that has failed as a source gets the permit only after 3 s of disuse. A train whose snapshot was refused took it every second. 5726 and 5812 were clean on that commit, so their causes are unknown. | `FailedSourceTest` |
| `266` | ab5985e2 | `accept-loss --force` reissued a live train's parcel that arrived after the command. | `OrphanedParcelsTest` |
| `200`, `--files 52`, `--files 128` | near 808f84e6 | The runbook had a stranded train wait until `unsent_writes` was 0. That never happens if the depots have lost its own settled writes. Its status now says whether it is still uploading. | `StrandedWriterTest` |
| `228`, `--damage 48`, `--files 96` | likewise | The simulated operator left out the runbook's last step for a stranded train. | [The operator changed](changed-tests/scopes.md). |
| `--reverts 37` | fb870f69 | **A lost value.** A neighbour brought a depot the rest of the longer set. The depot learnt where its own set ended, and forgot that before the writer asked for the set. | `ForkOrderTest` |
| `--reverts 68` | fb870f69 | **Lost writes.** A depot had only parked the first set, so no map named it, and its receipt confirmed the second set's tags. A writer now keeps the parcels of tags that a receipt names before they were sent, and compares them once they are settled. | `ForkOrderTest` |
| `293` | fb870f69 | A follower learnt from a receipt that a write was settled, and streamed it on with neither a parcel nor a signed map. Both depots were wiped, and refused its last holder's snapshot. A train now keeps the parcel of any write that no signed map covers. | `OwnWritesProofTest` |

What lost, by reasoning alone unless it says otherwise:

- *For 5484,* counting a refused train as failed too. The nearer peer would then win each race for the permit. The first fix that was built only stopped a refusal from counting as use, and failed its test, because the train still seized the permit from the depot.
- *For 68,* comparing at once. The depot cannot read a parked clock that its lineage lacks, and the writer's copies would then remove the other set's values. A neighbour's receipt is still believed, since a train that never meets a depot of this release would keep its parcels for ever.
- *For 293,* a signed map with each receipt. Every follower would relay each one to every neighbour, and each costs a verification and an fsync.

## The fourth round

[The rates](failing-seeds.md#rates) give each seed's build, by its first two digits. Each scripted test was seen to fail without its fix.

| seed | cause | fix and test |
|---|---|---|
| `523078923308`, from CI | **A lost value.** A blind write's removals destroyed the other set of its writer's fork. | 4449c2e7, `BlindForkTest` |
| `67008488` | **A lost value.** A reverted writer worked out where its set ends before the rest of the other set was admitted. | 8e5ff8a9, `OvertakenParcelsTest` |
| `--files 69000192` | **A lost set.** A depot had parked it, and a snapshot then brought the other set's tags. | 5510d450, `OvertakenParcelsTest` |
| `--revocations 65005144` | **A wrong `current`,** after the link to a backlog's holder was lost. | 1beb984b, `LostLinkTest` |
| `--revocations 66005353` | `accept-loss` dropped parcels that a snapshot relied on. | 00254e23, `OrphanedParcelsTest` |
| `64002748` | A reissued parcel was kept for ever, once the peer that had logged it was gone. | 03b2bdcb, `OrphanedParcelsTest` |
| `--files 63000028` | A scoped train never said `stranded`, because its depot's roll call was waiting for it. | bf707b0f and de4cf3c8, `StrandedInRollCallTest` |
| `--files 65006212` | A train answered a roll call before its depot had heard of the call, and never again. | 0fefe657, `RollCallAmidFaultsTest` |
| `68000644` | A train knew of a later, dead disk of the caller's, and so ignored the call. | 5420d642, `RollCallAmidFaultsTest` |
| `70004101` | A train's answer waited for the writes of its clone. | 9c48de9b, `RollCallsTest`. That unit test was not run without the fix. |
| `--files 66002684` | Parcels for trains crowded a depot's backlog off its narrow uplink. | 100b506c, `NarrowUplinkTest`. The seed was not replayed with the fix. |
| `732016`, `66004600`, `67000400`, `288`, `71000620`, `71001288`, `--files 71000828`, `--revocations 64000908` | Four audits demanded what no document promises. | [The changed tests](changed-tests/seeds.md#the-third-round) |
| `679012014336`, at a688ac0d | The simulated operator left out the runbook's last step. | 09b2be5b had fixed it. |

Five false forks with `--files` went with 39aa4e9a. [The work on forks](fork-seeds.md) fixed the causes of `--revocations` 65002392 and 70006180.

**Wrong guesses.** CI's seed was first blamed on the order in which a fork's writes are read. `OvertakenParcels` was built for seed 66000896, whose sets in fact met in a stream; it stays because its own script loses a value without it.
The first `stranded` rule cried wolf (`--revocations` 65010316), because a depot waits 25 s before it takes a train's snapshot.

**The simulator has no cheap hot spot.** In 13,000 samples the audits took about a quarter of the time, of which the largest part was `Ledger.fold` with 9%, and garbage collection took 2%.
A seed costs about 5 CPU seconds in a cold JVM and 1.4 in a warm one, so run long batches.

## Not fixed

These were read from traces, and no experiment has confirmed the causes.

| seed | what the trace shows |
|---|---|
| `--reverts 778000027`, `778000345` | The founder is reverted before the fleet is founded. The simulator then drops its `--new-fleet`, which a real revert would keep, and no operator steps in. |
| `--damage 308961395`, on dd6db70b | With a cloned train, two depots wait for ever for the repair of a fork. |
| `--store 739508708217`, on 6b8bb727 | A depot takes 43 s over a whole snapshot, and its train's is still crossing when the minute ends. |
| `--damage 778000587` | A verdict counts 65 missing writes where 20 are. The cause is unknown. |

## The attempt that kept parcels

```diff
diff --git a/sync/src/main/java/tideline/sync/Replica.java b/sync/src/main/java/tideline/sync/Replica.java
index 72ae6950..dd33050f 100644
--- a/sync/src/main/java/tideline/sync/Replica.java
+++ b/sync/src/main/java/tideline/sync/Replica.java
@@ -183,7 +183,7 @@ public final class Replica {
 
         committer = new GroupCommitter(env, outboxWriter, applier, confirmations, lost);
         outboxUpkeep = new OutboxUpkeep(env, outboxWriter);
-        outboxRelease = new OutboxRelease(env, confirmations.unsettled(), confirmations.parked());
+        outboxRelease = new OutboxRelease(env, confirmations.unsettled(), confirmations.parked(), trust::provablePartOf);
         admission = new Admission(env, committer, confirmations);
         visible = new VisibleMap(env, confirmations);
         readable = new TrackedMap(storage.lineage(), visible::map);
diff --git a/sync/src/main/java/tideline/sync/custody/OutboxRelease.java b/sync/src/main/java/tideline/sync/custody/OutboxRelease.java
index ed8e70b9..06c09773 100644
--- a/sync/src/main/java/tideline/sync/custody/OutboxRelease.java
+++ b/sync/src/main/java/tideline/sync/custody/OutboxRelease.java
@@ -1,5 +1,6 @@
 package tideline.sync.custody;
 
+import java.util.function.UnaryOperator;
 import tideline.clock.CausalContext;
 import tideline.clock.ClockMap;
 import tideline.sync.host.DiskRoom;
@@ -19,13 +20,16 @@ public final class OutboxRelease {
     private final Environment env;
     private final UnsettledWrites unsettled;
     private final ParkedParcels parked;
+    private final UnaryOperator<ClockMap> provablePart;
     private boolean isWorking;
     private long unflushedSinceMillis = NOT_WAITING;
 
-    public OutboxRelease(Environment env, UnsettledWrites unsettled, ParkedParcels parked) {
+    /** @param provablePart of some writes, those that a depot which has lost them would take back without their parcels */
+    public OutboxRelease(Environment env, UnsettledWrites unsettled, ParkedParcels parked, UnaryOperator<ClockMap> provablePart) {
         this.env = env;
         this.unsettled = unsettled;
         this.parked = parked;
+        this.provablePart = provablePart;
     }
 
     /** @param isUrgent whether a flush is worth it for any parcel */
@@ -36,7 +40,8 @@ public final class OutboxRelease {
         isWorking = true;
         // Beside a damaged store, a parcel may be the last readable copy of its writes.
         boolean mayRelease = !keepsAll && env.storeHealth().damage() == null;
-        env.loop().offload(Lane.COMMIT, () -> release(mayRelease, keepsOwn), awaitsFlush -> {
+        ClockMap newest = isUrgent ? env.newest() : provablePart.apply(env.newest());
+        env.loop().offload(Lane.COMMIT, () -> release(newest, mayRelease, keepsOwn), awaitsFlush -> {
             unflushedSinceMillis = awaitsFlush ? Math.min(unflushedSinceMillis, env.nowMillis()) : NOT_WAITING;
             isWorking = awaitsFlush && env.nowMillis() - unflushedSinceMillis >= patienceMillis(isUrgent);
             if (isWorking) {
@@ -47,14 +52,13 @@ public final class OutboxRelease {
     }
 
     /** Returns whether a flush would let more go, and none has since the last call. */
-    private boolean release(boolean mayRelease, boolean keepsOwn) {
+    private boolean release(ClockMap newest, boolean mayRelease, boolean keepsOwn) {
         parked.review();
         if (!mayRelease) {
             return false;
         }
         long bytesBefore = env.outbox().sizeBytes();
         // The store has a snapshot a moment before the log does.
-        ClockMap newest = env.newest();
         CausalContext logged =
                 env.causalContext(keepsOwn ? newest.notPlainlyIn(newest.writtenBy(env.name(), env.lineage())) : newest);
         ClockMap flushed = unsettled.settledPartOf(env.store().flushed().meet(logged));
diff --git a/sync/src/main/java/tideline/sync/trust/Trust.java b/sync/src/main/java/tideline/sync/trust/Trust.java
index de1ae2ea..b024a4b0 100644
--- a/sync/src/main/java/tideline/sync/trust/Trust.java
+++ b/sync/src/main/java/tideline/sync/trust/Trust.java
@@ -4,6 +4,7 @@ import java.util.ArrayList;
 import java.util.LinkedHashSet;
 import java.util.List;
 import java.util.Set;
+import tideline.clock.ClockMap;
 import tideline.sync.custody.UnsettledWrites;
 import tideline.sync.host.Environment;
 import tideline.sync.host.FeatureLevel;
@@ -76,6 +77,15 @@ public final class Trust {
         return wereWaiting;
     }
 
+    /** Leaves out a train's own writes that no depot has signed for as settled, since no depot takes a snapshot for those. */
+    public ClockMap provablePartOf(ClockMap writes) {
+        if (env.isDepot() || !requiresSignatures()) {
+            return writes;
+        }
+        ClockMap own = writes.writtenBy(env.name(), env.lineage());
+        return writes.notPlainlyIn(own).union(own.meet(env.causalContext(carried.maps().settled())));
+    }
+
     boolean requiresSignatures() {
         return env.signatures() != null && (level >= FeatureLevel.SIGNED || review.demandsSignatures() || isCautious());
     }
```
