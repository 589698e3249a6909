# Suspicions at 0b2edc2

What the search for [the known bugs](bugs) suspected, or saw once, and what became of each.

## Settled

**Seeds 880000008383, 930001800 and 930002837 are not current within a minute under load.** No bug. All three were replayed at 0b2edc2. Each draws messages of 100 bytes and a window of 64.
In the last two, wiped trains are still taking deltas of some 2,600 writes through that window. The first also has a depot with a log of 3 KB, which the load overruns while a snapshot crosses, so its trains install about 20 in a row.
Promise 4 is about a fleet whose writes have stopped, and all three pass that check, with every write in place, before they report being slow. The simulator's stricter check is unchanged.

**The runbook's data folder is readable by everyone.** True of the folder for a restore: [S14](bugs/S14-restored-folder-is-readable-by-everyone.md).

**Any damage to `replica.properties` prevents a start.** True, and mended with [C2](bugs/C2-unreadable-log-sector-stops-depot.md): a checksummed copy stands in for it (`StartupTest.aRottenIdentityIsWrittenAgainFromItsCopy`).
Damage that turns its format into another number still does, since that is how a later release's folder looks.

**A depot that is seeded from a fellow's backup lists itself as absent.** Its folder did name it among its own fellows. `KnownDepots` now leaves its own name out (`WaysOutTest.aDepotThatWasSeededFromAFellowDoesNotWaitForItself`).

**`{"severity":{"toString":0}}` makes the crews' `severityOf` throw.** True, and mended with [L8](bugs/L8-crew-page-overwrites-a-logged-defect.md).

**Forged deltas under an honest train's clock.** True, and mended with [S1](bugs/S1-forged-snapshot-erases-unsent-writes.md).

**A stalled stream can decay `LinkMeter.capacity` until a quoted wait is malformed.** The wait is now clamped.

**In 2 random fleets on a branch, a replica said `current` without old writes of a depot's.** Those cannot be replayed. A search of 20,000 more found one such case, [W23](bugs/W23-current-between-two-parts-of-a-queued-backlog.md), which is mended. Whether they had the same cause is not known.

**`SlowDepotTest`, `DepotLinkTest` and `FetcherTest` fail on other seeds.** They showed [faults of the scheduler](depot-link.md#faults-that-only-other-seeds-showed), and a train that gave up its snapshot to follow a neighbour
whose log was too short, because a dialler's first map cannot say so (`FetcherTest.aTrainKeepsItsSnapshot…`, which fails without the second map). All are mended. `SlowDepotTest`'s depot was also, by chance, not always slow.

**An index and a model disagreed twice in 13,700 queries, while writes went on.** No bug was found. That checker was not kept, but the guess was a record that changed and changed back, which a model cannot see if it goes by scans before and after.
The audit's `indexed_answers_are_of_one_instant` holds each answer against one writer's whole history instead, on a depot and its train. In 13,851 answers every one was exactly that of some instant during the call. A model that goes by scans objected to 26 of those same answers.

**The planted bug `store-index-kills-the-dead` escapes the audit.** It needs an index whose build takes three slices, and records that are changed twice before the build reaches them. No scenario's store was that large.
`indexes_built_in_slices_amid_patches` has 560 MB on one core. With the bug planted all its 14 counts were wrong, and without it all were right.

**Each piece of a whole snapshot resends the whole lineage.** True, and mended: the requester names the clocks that it has (`SnapshotInstallTest.aLaterPieceLeavesOutTheLineage…`). The first piece's lineage must still come from one source.
**A tail is never compacted, and may not fit the disk.** True, and it cost the whole transfer. Now only the tail is dropped, and a second pass takes its place (`InterruptedSnapshotTest.aSecondPassTakesThePlaceOfATailThatDoesNotFit`).
**The log's index takes heap for each segment, in no share.** True: [22 KB for each](log-index.md), so a log of many days could have filled the heap. Beyond a quarter of the heap the log now counts as over its size (`TruncationTest.aLogWhoseIndexOutgrowsItsHeap…`).
**In one flood of 4,000 connections, an honest client's new connection was closed with no answer.** It did not happen again in two more. By reading, a connection counted as idle, and could be closed to make room, until its thread got a core,
though its request had arrived. That is mended (`HttpConnectionTest`), and is the likely cause, but not a proved one.

**Two random fleets said `current` without a depot's old writes, 2.5 s after it entered a tunnel.** True, and already mended by c48a958. Both seeds still fail on the branch that showed them, and both pass there with that one change.

**A depot stayed `catching-up` for 110 s with nothing to fetch** (seed 304 of the history check). The simulator shows a way to that, in half of its seeds: a position is met by the stream or by a later map, and once writes stopped no later map came.
A depot whose stream lags now sends one (`BacklogTest.aDepotThatHoldsAllOfAFellowsWrites…`). The storm itself was not run again.

**`Ancestry` lets a member grow the lineage without bound.** True: [S20](bugs/S20-tangled-lineage-hangs-the-fleet.md).

**A request that was under way when a damaged store was replaced got no answer** (seeds 307 and 409). The restart closed idle connections, and gave busy ones 3 s. Mended with [W2](bugs/W2-one-bad-block-empties-a-train-in-a-tunnel.md).

**A thief's half-sent snapshot outlasts its revocation if the depot has restarted, and so does a report that it forges.** Both true: [S24](bugs/S24-thiefs-leavings-outlast-its-revocation.md).


**One of 500 fleets whose disks destroy sectors failed after a torn sector, a failed fsync and a second power cut.** Most likely a fault of the model. With sectors of 512 bytes, 4 of 1,500 random fleets found a file's head unreadable at a start.
The simulated disk makes durable only the bytes that were written, so it never saves the rest of a sector whose earlier fsync failed, where Linux writes the whole page. With an fsync that saves whole sectors, and no other change, those four seeds pass. That change was not kept, since random runs do not destroy sectors.

**`verify` exits with 3 for a set-aside log with a gap that nothing names, even once all is back.** True, and [meant](../docs/disk-faults.md#data-goes-bad): nothing shows whether that log ended with a lost write. It exits with 0 if `open-spans` names the gap. Its message said that writes were missing, and now says that they may be.

**A machine that is reverted together with its memory keeps its feed's run id.** True: [W37](bugs/W37-feed-of-a-reverted-machine-skips-writes.md).

**Choosing a conflicting value of `null` removes the field.** True: [L24](bugs/L24-choosing-a-null-removes-the-field.md).

**A train that lists no depot never counts its writes as sent.** True, as it was at 0b2edc2, and [meant](../docs/limits.md#neighbours). The count errs on the safe side: 0 says that the disk may be wiped, and a neighbour goes on vouching for a depot that has lost its own.
The writes do arrive, and the log is cut (`NeighboursTest.theirLogsAreCutThoughOnlyADepotCouldConfirmTheirWrites`).

**A failed fsync of the store's `MANIFEST` does not end the process, though the documents said so.** True if it meets the flusher, and the documents were wrong. With a real process, the flush was tried again a second later and succeeded, and all 52,000 records were there.
The log has those writes until a flush has succeeded, and a crash in between is [C48](bugs/C48-failed-manifest-fsync-empties-a-train.md).

**A start fails if a full disk will not let it cut off the last record of the `MANIFEST`.** By reading it would, with nothing changed, until there is room. It could not be shown: on a full Btrfs with a snapshot a train started with either kind of bad record, since that still shortens files. ZFS was not tried.

**`EMFILE` during an ingest ends the process, and `BackgroundTask` catches no `Error`.** True: C51. **A write that got 507 can survive a crash.** True of a disk that cannot shorten a file: W47.

**A replica answers with replaced values if its newest segment is put back from an older copy, and `open-spans` is zeroed too.** True, in one of a tester's 105 trials of damage. What is left is a sound older log with no witness against it, which is [W16](bugs/W16-old-disk-answers-with-replaced-values.md).
Zeros in `open-spans` alone cannot count as damage, since a power cut can leave them, and every such train would then refuse its reads for the rest of its tunnel.

**A power cut just after `restore` leaves the files owned by root.** True: [C55](bugs/C55-power-cut-gives-a-restored-folder-back-to-root.md).

**A crash can part imported copies from their note in `owed/`, a start passes over a note that it cannot read, and one imported line marks a whole log.** All true. The first two are mended, and the third is meant: [W33](bugs/W33-imported-salvage-is-applied-a-second-time.md).

**A table's end is not restored if its mark cannot be made.** True, and [meant](bugs/W2-one-bad-block-empties-a-train-in-a-tunnel.md#what-is-left). Nothing is lost, and a later start restores it.

**A train below a damaged depot's cutoff stays behind while the depots are parted, though it could reach the sound one.** True, for the 90 s that were waited, and it says `offline`. With the depots linked it had the writes in 8 s.
Promise 5 allows that while a link is down, and nothing is lost. It was not changed: a train moves only to a depot that is `current`, and the damaged one may need this very train to refill it.

## Not settled yet

From 0b2edc2:

- One of three chaos runs with a 3 MB log, chains of snapshots and busy cores was not current 90 s after healing. Its record is gone. Five runs of `chaos.rig` with such a log, on five busy cores and with up to 26 snapshots each, have since settled within about 5 s.

Seen while the mends were being made. A seed replays only on the build that it ran on.

- `twice_abandoned_between_partitioned_depots`, `prepared_snapshots` and `a_large_yard_with_tls` missed their limits on time or bytes at 897b68f, at a load of over 100, and passed at 123e01a. Load is the likely cause, and is not a proved one.
- Random fleet 560007744, at 3e1448c: a train on an old disk that had just logged 600 writes from a depot told that depot that it lacked them, where it lacked 2. That would only send duplicates. A replay at that commit shows the order. The 600 arrived just before the depot's request, and the train then asked for the ancestry of only its own two clocks.
  By reading, a block that arrives before a request is not noted as the peer's, and the heads to ask about are chosen once, before that block is logged. The code still has that shape, but no seed has shown it since, and it was not changed.
- Of 20,000 random fleets at 3e1448c, two were not current within a minute under load, and so was one of 6,000 at eded361. All converged once the writes stopped. The one that was read had messages of 100 bytes and a chain of snapshots, as in the settled case above.
- Of 3,000 random fleets on disks that destroy sectors (seeds 9000 to 11999, near 772fe6bf, with the change to the model that is described above), none had failed, but one was still running after 15 minutes, in the ledger's own checks under load. It was stopped, and its seed is not known.

Leads from the last testers, and from one experiment:

- Random fleets did not revoke anybody. In 3,000 at 2fda616a that were given one to three revocations of an unrelated key, 17 wrote some of a replica's writes again, which the simulator's ledger cannot follow, so they ended there.
  In each, that replica's disk had been cloned or restored: the case that [disputed-tags.md](disputed-tags.md) admits. So `simulate --revocations`, which has since been added, leaves those two faults out.
- Two more of those fleets stayed `restoring` with equal data. One did so again with the revocations left out. There, the only replica that was not restoring was a depot's clone, which stayed `catching-up`, so the simulated operator never ran `accept-loss`. That one came from the mend of [W24](bugs/W24-replaced-depot-takes-the-word-of-an-offline-fellow.md), and is a known issue. The other was not looked into, and its seed was not kept.
  Of 20,000 fleets at 5b4c47cd, four ended so. Two waited for a depot of the oldest version that was in fact in reach, one was that known issue, and one had a founder that was cloned before anybody took its word. W24's file has all three causes.
- In a chain of depots, thirds' reports came about 10 s late five times, mostly to a wiped depot just after a revocation, which was `current` for 7 s with two depots missing from its view. It looks like the wait of [S24](bugs/S24-thiefs-leavings-outlast-its-revocation.md) running out. Three more runs did not show it, and the cause was not found.
  Nor did a later search, in chains of five with a revocation just before each wipe: every view was whole within 3 s, in 60 simulated wipes and 36 with real processes. None of those had a partition.

Leads from the testers of `c562c56b` and after, each seen once or only read:

- One export was older than the queries that followed it, just after a snapshot, though `/v1/clocks` had not changed. That map is what a replica holds, and it runs ahead of what reads show during a catch-up, as 24 tries of 24 confirmed. So the checker was probably wrong, but those tries met no snapshot.
- L33 holds up the cut of the log that a dispute of tags waits for.
- Beside a frozen fellow, a catch-up took 24 to 26 s in eight runs, and 57 s once under heavy load.
- A queue of 2.5 to 4.5 s on a depot's link may hide the news of an upload (W22).

Leads from the testers of `1422fa5b` and after. Each was only read, unless it says otherwise:

- `KnownGaps.forgiven` is never cleared, so after `accept-loss` a second damage may not wait for some of its lost writes.
- A restart within the process logs `handed over`, and then goes on serving. A depot's `unsent_writes` may stay 0 after the only peer that confirmed them is retired.
- The copies of disputed writes come before their causes (W52, W59), which may break causal order at a neighbour or a second depot.
- The Java client's `digest()`, and a queued `backup()`, give up after 60 s of silence. An empty cursor of a feed means "now". The generated Python models may drop a misspelt condition.
- With no `memo`, the set-aside log may be read once for each of the replica's old clocks, on every link.
- A wall clock that is set back, and then a `chown`, may make a sound folder pass for a copy (W16).
- A member can keep one of a peer's threads reading its store (`CheckStore`). A peer that cannot apply its log never answers that.
- Seen: beside a depot with no free bytes, a crowded train deleted its set-aside tables on that depot's word, and was not refilled within 75 s.
- Seen, with no harm shown: `restore` drops one of its two locks early, and a bad `memo` with a bad sector opens a settled dispute again.
- Random fleet 455469682090, with clones of depots, ended with every replica `restoring` at 1422fa5b. It is clean at 6a2f0d4e, which may only be the chance of another build.

Leads from the last tester of [W46](bugs/W46-new-write-overtakes-its-writers-earlier-ones.md), all only read:

- A follower that uploads from `salvage/` to its parent tells its depot only a map that lacks those writes, so a restoring replica may not wait for them (W22).
- A depot's own upload from `salvage/` is not waited for either.
- If `sent` cannot be written at all, on a disk that refuses it or has no inodes, nothing is sent from `salvage/`, and new writes overtake.
- `StrandedWrites` reads only the last log that was set aside.
- Seen once: after four rounds of damage at its depot under load, a crowded train deleted its tables and was not refilled in two minutes. Its snapshot had probably outgrown its disk (W2).

A lead from a tester of `d3559f2c`, which was only read:

- A delta does not reset the wait that `LaggingSource` has counted, so a later snapshot may be dropped sooner than [N283](bugs/N283-lagging-depot-makes-a-train-drop-its-snapshot.md) says. A reset at every delta could let a neighbour prolong that wait for ever.

Seen once in 150 seeds with damage, in a chain of four depots, and not traced further:

- A depot on an empty disk was told by a train that it held writes of the depot's own. Damage then cost the train those writes, and an operator accepted that loss on the train, which never linked to that depot again. The depot stayed `restoring`, waiting for the train. Such a target ends with the next edition of the train's entry, and accepting a loss seems to make none.
