# Which of the known lost writes and wrong answers cannot be prevented

These verdicts are by a model that wrote none of the code or of the proofs. They cover the known issues at ccb201b0. I ran the first case, at 7c81ba3a.
All the others were judged by reading, and no cure below has been built. **[The last table](#what-loses-writes-or-answers-wrongly-now) is the present list.**

A case may stay only if no system that keeps the five promises could prevent it, and its default is the safest. **Six entries do not meet that, and three more need a safer default.**

## Preventable

| case | why the argument fails | the cure |
|---|---|---|
| S1: a thief's false snapshot | It is said to need every depot to have lost writes. It needs only one depot to be cut off, destroyed and retired, which the failure model tolerates. Depots sign maps of their whole log, so the thief holds a map of writes that no other depot has. After 20 s a sound depot begins its snapshot, and logs an unsealed forgery under the dead depot's tag. [DeadDepotsMapTest](proofs/DeadDepotsMapTest.java) failed six runs of six, and its control passed three of three. | Sign maps of settled writes only, as the design says. Unsettled writes have sealed parcels. The simulated thief signs its map itself, so it must then use what the depot really signs. |
| S1: a thief's two values under one tag | Nothing stops it telling two separated replicas different things. But they then differ for days after the revocation, against promise 4. | Start the repair at the revocation: between depots, and at the next link of each train that took that clock first-hand. |
| L17: both sets wrote one field | The repair has both acknowledged `keep` values before it, and keeps one. | Copy both, as a conflict. Send records of over 4 MB in parts. |
| L17: a fingerprint is lost | The depot had the evidence, and did not save it. That needs no sync with each commit, since the log has the write for hours. | Rebuild fingerprints from the log at a start, and save them before that part of the log is cut. |
| W13: two right clocks are misranked in a record with a far stamp | "There are only so many stamps" is a fact about a 64-bit format. The verdict on W13 covers only the question of whose clock is wrong. | Rank by the inherited stamp, and then by the writer's own wall time. That changes the formats. |
| Random runs with a false `current`, a tag that names two writes, or a write without its parcel | No proof is offered. | Find the causes. |

## The default must change

| case | why | the safer default |
|---|---|---|
| S16: `accept-loss` admits a thief's parked delete before the revocation | The honest past has the victim destroyed. Here it is still a member, so the two can be told apart, and the operator may have meant only to end a roll call. | Leave such parcels parked until `--trust` names their writer. |
| W33: an import outlives an absent peer's delete | Since cb1bd628 the damaged replica refuses while a holder is away. After `--force` or a retirement the operator has waived promise 2, and the design accepts the result, though a value that kept its tag would cure it. But a healthy replica has lost nothing, so it takes the import unasked. | Refuse there too. |
| L17: a neighbour alone carries a set beyond reclaiming | It cannot tell, and may count the parcels as delivered. But it deletes the only copy. | Keep a copy for `salvage`, as the design says. |

## The default is right, and the text must change

| case | what is true |
|---|---|
| S1: a real write is relayed without its cause | A thief can give any reader the same records by writing under its own name. That shows that it gains no power over contents, and not that the hole is unpreventable: a signed start map closes it. Two things do outlast the revocation. The stale value has an honest tag and author, so the runbook's review misses it. And the victim's log keeps the wrong order for later catch-ups. The argument lapses once a train may write only part of the data. |
| S1: the snapshot, once only settled writes count | With one source it is impossible, as the proof says. With several trains a vote could beat one thief. Taking the snapshot is the design's own choice. |
| S1 and W46 during an upgrade | An old peer's honest relay and a forgery are the same bytes. Erasing unsent writes is not beyond defence, since release 0.3.0 resisted it, but the design accepts that until the level rises. The failure model has no row for this. Neither page says that a thief can open the clock id of a train that a cut-off depot has never heard of. |
| W24: a setting changed during a partition | The design accepts any contact that no reachable member has recorded. Only asking the whole fleet would cure it. That would hold up restores and moved folders, but not the runbook's replacements, which retire the name first. Retiring first gives the same 404, and is not among the known issues. |
| W34: the leftover conflict | It is impossible once the history has left the logs. While a log still has it, the case is accepted by the design and not proved. A visible conflict is the safest default. |
| W34: a far stamp returns after `accept-loss` | The proof is wrong, since the two pasts differ as soon as the value is back. The late pass could add a raised copy. It is tolerable only because `accept-loss` now refuses while a holder is away. |
| L29: a value outlives the destroyed write that replaced it | The two pasts look alike only in this log format, since a delete could repeat its record's tombstones. The sound argument is that promise 2 forbids showing the delete at all until an operator waives it. |

## The argument holds, and the default is the safest

| case | what it rests on |
|---|---|
| S16: a `latest` write from the future | The higher stamp wins, and an honest clock may be fast. The proof rightly needs the victim to have restarted. |
| S16: a parked delete whose key is still valid | The thief could delete openly at that moment. |
| L17: a deleted value returns beyond reclaiming | A disk is bounded, and a revert is not. A value that returns is safer than one that is lost. Nor can a replica leave `current` for a fork of which it has no sign. |
| W16: a rolled-back disk | There is no state outside the disk. |
| W24: an unknown holder, an unknown name, or only old replicas in reach | Newcomers are served during a partition or an upgrade. |
| W3: a disk that takes no change | It has taken none of the backlog, so it is not partly caught up. The proof's other premise, that a dead depot must need no operator, is not one of the promises. |
| W55: a missing row | Both lists, or the table, are destroyed. The value stays, and is named. |
| W13: two clocks disagree | Either may be wrong, and the harm is bounded by a day. |
| W54, and a silent link | The bytes are the same in both pasts. |

## 8 January 2027: what is left at e4b1e05c

This section is by another model that wrote none of the code. **Of the nine items above, four are fixed, three are partly fixed, and two are not.** Both of those two lose writes.

| item | now | evidence |
|---|---|---|
| S1: a thief's false snapshot | Fixed. Only a lost settled write opens the door. | `StolenTrainTest.theUnsettledWrites…` uses the maps on a real train's disk. It passes, and fails three runs of three with the fix taken out. |
| S1: two values under one tag | Fixed. A revocation starts the repair. | `ForksTest.revokingItsWriter…` passes, and fails three of three without it. It shows only the depots' repair, and no test shows a train's. |
| S16: `accept-loss` admits a parked delete | Fixed. The known issues still list it. | `StolenKeyTest.acceptingALossBefore…` passes, and fails without the fix. |
| W33: an import at a healthy replica | Fixed, for lines that this release printed. | By reading the code and `RecoveryFromDamageTest.aHealthyReplicaImportsNothing…`. |
| L17: a fingerprint is lost | Partly. A depot takes its heads' fingerprints again at a start, and a writer saves again what no fingerprint vouches for. Cutting the log does not wait for that, and a neighbour's set is not helped. | By reading. With both changes taken out, no case of `ForksTest` shows a lost write, so the fix lacks a scripted test. |
| W13: two right clocks are misranked | Partly. The wrap is gone, and [three cases](../bugs/W13-one-wrong-clock-breaks-latest-for-good.md#since-the-wrap) remain. | By reading. |
| Failures of random runs | Partly. Several causes are fixed, with scripted tests. | `--damage --seed 44`, one of the suite's own, still fails on b7c82b26. One of two clones stays `restoring`, with 204 unsent writes. |
| L17: both sets wrote one field, or a record of over 4 MB | **Not fixed.** | The repair is unchanged. No random run has this case. |
| L17: a neighbour drops the only copy | **Not fixed.** | No copy is kept for `salvage`. "Nobody would look" is no proof. |

## 8 January 2027: after scopes, counters and tablets

This section is by a third model that wrote none of the code. It covers 792b18f9, by reading, apart from one case that I ran.

Of the eight entries that were preventable at e4b1e05c, four are fixed: a write relayed without its cause, a record of over 4 MB, a lost fingerprint, and a neighbour's only copy, which is now kept for `salvage`. The shared field, W13, W34 and the random failures are narrower. A wiped depot's false fork is fixed too.
Four new faults were found and fixed meanwhile. They were a scoped train's false fork, a blind patch that removed other fields, a permitted write that a narrowed grant lost, and [a write outside a scope that ranked too low](proofs/OutsideRankTest.java).

### The new arguments

| argument | verdict |
|---|---|
| W13: one writer runs 0.3.0 | It holds. It does not cover two upgraded writers in such a fleet, as its author says. |
| W13: the writer has not seen the stamp | It holds only where no comparison of clocks shows which was wrong. The design accepts the rest. |
| W13: no smaller bound can be promised | It is true, and proves neither case. A bound of the worst clock's error says nothing once one clock has been ten years ahead. |
| W34: the cures that were not built | Each is costly, and none is shown to be the only one. The author rightly calls what is left preventable. |
| L17: the doubt now begins when the depot's log ends | Some horizon is needed, but this one is a choice, since a depot could keep a hash of each write for longer. The design makes the same choice. Saving again is the safer default. |
| Counters: a fork with no log of where it began | It holds for the exact sum, which needs the total at the fork. It does not justify the default. Counting only the longer branch drops saved increments in silence, where a conflict could show both totals. |
| Counters: a blind reset | It fails while the admitting replica's log has the total, which is the usual case. A scoped train meets it with no fault at all. |
| Counters: a `latest` write hides a source's increments together | This is a merge rule, and the manual states it. It is no wrong answer. |
| Counters: size must follow restarts | It holds for a state that is merged from snapshots alone. But a rolled-back run's lost end is either settled, and so at depots, or travels as parcels, one write at a time. So "must" is not proved for this system. It costs only space. |
| Tablets: two replicas may save one edit | That holds, since the first may never return. The harm from it does not follow, as its author says. |
| History 17034: two promises conflict | It fails. One is promise 3. The other, that a replacement holds up nobody, is not among the five, and 1.3 s of `catching-up` is only a delay. |

### Every known issue that loses writes or answers wrongly

*Accepted* means that the designs of custody or of scopes allow it, though some system could prevent it. The last column says whether [the known issues](../../docs/known-issues.md) have it.

| entry | effect | verdict | listed |
|---|---|---|---|
| L17: the sets meet before any sign of the fork, and a shared field's value has left the logs | loses writes | **Preventable,** by a hash chain in each block. The design accepts it only between partitioned depots. | yes |
| L17: in that case, and beyond reclaiming, a set's only holders install a whole snapshot | loses writes | **Preventable.** Copy the set first. | yes |
| L17: the runs of `--reverts` that lose a write, and were not traced | loses writes | **Preventable.** No proof is offered. | yes |
| Counters: neither branch of a fork is in a log, and only the longer counts | loses writes | **Preventable** as a silent loss. The exact sum is impossible. | yes |
| W34: a given-up value from far ahead returns after `--reclaim-after`, and hides the blind write | loses writes | **Preventable.** | yes |
| W34: such a value, or the raised copy, outranks an ordinary write that followed `accept-loss` | loses writes | **Preventable.** Raise that write too. | yes |
| History 17034: a depot says `current` for 4.5 s without a restoring depot's writes that are under 10 s old | wrong answers | **Preventable.** Give no grace. | yes |
| A depot on an old or empty disk, with its clock behind, leaves a peer `current` without its backlog | wrong answers | **Preventable.** No proof is offered. | yes |
| Counters: a blind reset cancels nothing of a source that has gone on | wrong answers | **Preventable** while a log has the total, and impossible afterwards. | yes |
| Counters: a branch that is listed in part, or a false fork, counts twice | wrong answers | **Preventable.** No proof is offered. | the first |
| Counters: a repair repeats or skips increments in the change feed | wrong answers | **Preventable.** The event's `totals` are right. | in the API's page |
| Tablets: a spare value stands until the next sync, or for good after 30 days or another client's put or delete | wrong answers | **Preventable.** Merge twins by the edit's identity. | yes |
| L17: a copy outlives a delete or a replacement of its original | wrong answers | **Preventable,** by the same cure. | yes |
| L17: twins stand for many seconds, and stay if both copiers restart, or in a record of over 512 kB | wrong answers | **Preventable,** by the same cure. | yes |
| L17: a repair without logs keeps an overwritten value as a conflict, and one that only the scrub starts undoes a reclaimed delete | wrong answers | **Preventable,** as its author says. | yes |
| L17: a train's repair skips the users | wrong answers | **Preventable.** | yes |
| L17: only the overlapping ticks are copied, and a scoped train then lacks a value (seed 7500101 at 820cbb9c) | wrong answers | **Preventable.** Copy the rest of the set too. | yes |
| L17: a scoped train's copies are shown without their causes (seeds 7600024 and 7600080, near 4af746e8) | wrong answers | **Preventable.** The cause is unknown. | yes |
| L17: a rolled-back image saves again what one depot has vouched for and another has replaced (`--damage` seed 100093, near a756840c) | wrong answers | **Preventable,** since the fleet had the evidence. | only beyond the logs |
| Mirrors: a copy [mixes two sets of a fork](../sync-checkpoints.md), until a repair or for good | wrong answers | **Preventable,** by a running hash of each clock. | yes |
| W13: writes follow a stamp that is under a minute ahead | wrong answers | **Preventable,** with substamps. | yes |
| W13: the far value was deleted, and a later write loses to an earlier one | wrong answers | **Preventable,** with a stamp in the tombstone. | yes |
| Scopes: while any stamp is far ahead, a write outside the scope takes it, and beats later concurrent writes | wrong answers | **Preventable.** The admitting depot could rank it by its record. | yes |
| W34: a given-up value shows until the damaged replica has removed it | wrong answers | **Preventable.** | yes |
| Grants: `wait_for` passes before a user's removal has taken effect | wrong answers | **Preventable.** Wait for the list too. | in the page on scopes |
| Grants: an altered holder fetches a file from outside its grant, by a reference that it knows | wrong answers | **Preventable.** Its author argues that the holder could write a record with that reference. But a depot could count only references that others wrote, or whose bytes the holder supplied. | yes |
| Grants: after a narrowing, feeds show empty patches, and the status names the wrong folder | wrong answers | **Preventable.** | yes |
| S1: a thief opens the clock of a train that a cut-off depot has never heard of | wrong answers | **Preventable** once no clock of 0.3.0 can still arrive. The design says that a train cannot claim another's tags. | yes |
| Other failures of random simulations, among them five of 1,000 with counters, a wrong sum in the suite's own `--counters --seed 6` at 0fbfe4d0, and a verdict with a wrong count | either | **Preventable.** No proof is offered. | not those of counters |
| S1 and W46 during an upgrade | loses writes | Accepted. | yes |
| S1: a train's snapshot, at a neighbour with no depot or after every depot has lost settled writes | loses writes | Accepted. With one source it is impossible. | yes |
| L17 during an upgrade: a fork that its writer does not see, or a shared field that has left an old replica's log | loses writes | Accepted. | yes |
| L17: beyond the logs, a set with no proof of its fork is only kept for `salvage` | loses writes | Accepted. Telling it from deleted writes is impossible. | yes |
| Scopes: every depot loses settled writes that a scoped train still shows, and the train needs an empty folder | loses writes | Accepted, since a scoped train serves nobody. | yes |
| Scopes: the feed gives a write before another writer's that caused it | wrong answers | Accepted. | in the page on scopes |
| L17: `current` until the revert is known | wrong answers | Accepted once the sets could be compared, and impossible before. | yes |
| S1: two values under a thief's own tag, until the revocation | wrong answers | Accepted once the replicas link, and impossible before. | yes |
| W13: two upgraded writers follow a far stamp during an upgrade | wrong answers | Accepted. | yes |
| W13: a fast clock's write outranks those that have not seen it | wrong answers | Accepted. It is impossible where no clocks were compared. | yes |
| W24: a setting changed during a partition, or the name was retired first | wrong answers | Accepted. | yes |
| W33: an import after a retirement or `--force`, or at two replicas | wrong answers | Accepted. | yes |
| W34: the leftover conflict, after damage or from outside a scope | wrong answers | Accepted. It is impossible once the history has left the logs. | yes |
| L29: a later delete misses what a destroyed write had replaced | wrong answers | Accepted. | yes |
| A stolen depot, a fleet without TLS, two live clones, a disk that lies about fsync, and bad memory | either | Accepted, as outside the failure model. The design itself names the first three. | in the failure model |
| S16: a `latest` write from the future, or a parked delete whose key is still valid | loses writes | Impossible. | yes |
| L29: every copy of a write, or of a file, is destroyed | loses writes | Impossible. | yes |
| L17: a rollback beyond the logs saves a replaced write again, or counts an increment twice | wrong answers | Impossible beyond some horizon. | yes |
| W13: one writer runs 0.3.0, or only two clocks are compared | wrong answers | Impossible. | yes |
| W16: a rolled-back disk | wrong answers | Impossible. | yes |
| W24: a member that joined beyond a partition, or only old replicas in reach | wrong answers | Impossible. | yes |
| W55, W3, W54 and a silent link | wrong answers | Impossible. | yes |

## 8 January 2027: after origins and raised writes

This section is by a fourth model that wrote none of the code. It covers the code at afd1b190, and the pages and scripts at 91f36d4f. **23 entries are preventable, 16 are accepted, and 8 are impossible.** Four of the preventable ones lose writes, and two more may.

Of the 29 that were preventable, eleven are fixed, six are narrower, ten are unchanged, and the two about random runs are now one. Six entries are new. One is what remains of two fixes, four came with raised copies, and one had gone unnoticed.

### The fixes

I took 17 changes out, one at a time. Each test below passes, and fails without its change, unless its row says otherwise.

| entry | now | test |
|---|---|---|
| Counters: only a fork's longer branch counts, in silence | Fixed. The other sums show as conflicts. | `ForkedCounterTest` |
| W34: a given-up value from ahead hides a blind write, or a later one (two entries) | Fixed, if the damaged replica returns with its store. | `GivenUpStampTest` |
| History 17034 | Fixed. | By reading. The grace is deleted from the product and from the audit. |
| A depot whose clock is behind leaves a peer `current` | Fixed. | `BacklogDatesTest` |
| L17: a scoped train lacks a value | Fixed, if the cause was read rightly. No test has the scoped train's story. | `MergeRulesTest` |
| L17: a scoped train's copies precede their causes | Fixed. | `ForkOrderTest` |
| W13: a stamp under a minute ahead | Fixed, down to a second. | `WrongWallClockTest` |
| Scopes: a write outside the scope takes a far stamp | Fixed. | `WritesOutsideScopeTest` |
| Grants: `wait_for` passes before a removal | Fixed. | `GrantTest` |
| Grants: empty patches, and the status | Fixed. I took out only the first. | `ContractorTest` |
| L17: a whole set is lost | Narrower. | `ForkOrderTest` |
| L17: twins | Narrower, but **worse during an upgrade,** since the pass that removed them is gone. | `ForkOrderTest` |
| Counters: a blind reset | Narrower. | `WritesOutsideScopeTest` |
| Tablets: a spare value | Narrower. | `EditSavedTwiceTest` |
| W13: the far value was deleted | Narrower. | `WrongWallClockTest` |
| S1: an unheard-of train's clock | Narrower. | `NewcomersClockTest` |
| A forgery is logged before a parked parcel | Found and fixed meanwhile. | `HoleBeforeParcelTest` |
| `wait_for=peer` passes on a scoped train's receipt | Found and fixed meanwhile. | The case `aScopedTrainsReceiptConfirmsNoWrite…` |

### The latest arguments

| argument | verdict |
|---|---|
| W70: a forked counter has no exact sum beyond the logs | It holds. Nobody knows where a snapshot was taken, so a depot would need something of every increment. The horizon is a choice. Showing the other sums is the safest default. |
| W66: a blind reset beyond the logs | **It fails,** and its author has withdrawn it. A depot need not keep the tunnel's history, but only each total at every absent member's last map. That is bounded. A conflict would be a safer default than a silent sum. |
| W34: the leftover conflict beyond the logs | It holds for a damaged replica, whose neighbours may have brought it to any map. It fails for a scoped train, as W66 does, since depots know its map. |
| S1: a train that no depot has heard of | **It fails.** It shows that the depot must take the write, and not that the write must get the newcomer's tag. A clock could be known by its writer and its id together. |
| S16: a thief could already harm tablets as much as origins let it | It is true, and no proof. The forged receipt that it cites was itself an unlisted loss. |
| W13: writes under a second apart | It holds as a bound for links that can delay by half a second, and not for a given pair, as its author says. |
| W33: a copy cannot be its original's twin | Its author rightly gives reasons and claims no proof. So do those of W60, W71, S35 and the chain of hashes. |

### What loses writes or answers wrongly now

The verdicts mean what they did above. "Listed" is about [the known issues](../../docs/known-issues.md), and the scripts are in `audit/known`. I ran nine scripts or modes once each, and eight showed their case. I did not run the others.

| entry | effect | verdict | listed | script |
|---|---|---|---|---|
| L17: the sets meet before any sign, and a shared field's value has left the logs | loses writes | **Preventable,** by a chain of hashes. | yes | `fork-leaves-wrong-values overwritten`, which **passed** in my one run |
| L17: a set's only holder drops it on a neighbour's word, and installs a snapshot (`--counters` seed 9200210 at 77198f30) | loses writes | **Preventable.** Count that word only for compared writes. | yes | none |
| S16: a thief's receipt or tombstone voids a tablet's future edits, even after the revocation | loses writes | **Preventable.** [ReceiptFromAheadTest](proofs/ReceiptFromAheadTest.java) fails, and its control passes. It needs only ordinary requests. | yes | `thief-voids-a-tablets-later-edits` |
| W34: a given-up value from ahead hides the damaged replica's later writes, if that replica never returns or loses its store again | loses writes | **Preventable.** | yes | `given-up-value-returns-at-another-replica --ahead` |
| W70: a branch is listed in part, or a reset saw only the longer one, and no conflict shows | either | **Preventable,** as its author says. | yes | none |
| Failures of random simulations | either | **Preventable.** Each large batch has found new causes. In [one open seed](../fork-seeds.md#figures), depots go on differing. | yes | none |
| L17: a copy outlives a delete or a replacement of its original | wrong answers | **Preventable.** | yes | `fork-leaves-wrong-values outlives` |
| L17: twins stay during an upgrade, or if a field is replaced between two copies | wrong answers | **Preventable.** The deleted pass removed the first kind. | yes | none |
| L17: a repair without logs keeps an overwritten value, or undoes a reclaimed delete | wrong answers | **Preventable.** | yes | none |
| L17: a train's repair skips the users | wrong answers | **Preventable.** | yes | none |
| L17: a copied disk saves writes again, though some peer could show that they were delivered | wrong answers | **Preventable,** in [three ways](../damage-seeds.md#false-forks). | yes | none |
| W71: a mirror mixes two sets | wrong answers | **Preventable.** | yes | `fork-leaves-wrong-values mirror` |
| Counters: a repair repeats or skips increments in the feed | wrong answers | **Preventable.** | yes | none |
| W66: a blind reset keeps increments that have left the log, or lie far back in it | wrong answers | **Preventable.** It needs no fault but a long tunnel. | yes | `reset-outside-a-scope-keeps-increments` |
| W60: a `latest` write falls between two saves of an edit | wrong answers | **Preventable.** | yes | `edit-saved-twice-passes-a-latest-write` |
| W13: a record forgets a far stamp whose writer deleted it unawares, or whose delete is reclaimed | wrong answers | **Preventable.** | as "the wrong order" | none |
| W13: two depots disagree on raising a write | wrong answers | **Preventable.** | as "the wrong order" | none |
| W13: a feed gives a raised write twice | wrong answers | **Preventable.** The copy names its origin. | yes | `fast-clock-outranks-later-writes feed` |
| W13: a raised copy stays as a conflict after its writer replaces it | wrong answers | **Preventable.** | yes | `fast-clock-outranks-later-writes own` |
| W13: during an upgrade a raised write shows twice, or outlives a delete | wrong answers | **Preventable.** Its author calls it accepted, but no design allows it, and the last build held such writes back. | yes | none |
| W34: a given-up value shows until the damaged replica has removed it | wrong answers | **Preventable.** | yes | `given-up-value-returns-at-another-replica` |
| S35: a contractor fetches a file from outside its grant | exposes data | **Preventable.** | yes | `contractor-fetches-a-file-outside-its-grant` |
| S1: a thief takes the clock of a train that no depot has heard of | wrong answers | **Preventable.** | yes | `thief-gives-one-tag-two-values newcomer` |
| S1 and W46 during an upgrade | loses writes | Accepted. | yes | `forged-tags-meet-confirmed-writes`, and two more |
| S1: a train's snapshot, at a neighbour with no depot or after every depot has lost settled writes | loses writes | Accepted. With one source it is impossible. | yes | `thief-refills-the-only-depot`, for the second |
| L17 during an upgrade: a fork that its writer does not see, or a shared field that has left an old replica's log | loses writes | Accepted. | yes | none |
| L17: beyond the logs, a set with no proof of its fork is only kept for `salvage` | loses writes | Accepted. | yes | none |
| L45: only a scoped train still has some settled writes | loses writes | Accepted. | yes | `scoped-train-is-stranded-by-a-lost-depot` |
| Scopes: the feed gives a write before another writer's that caused it | wrong answers | Accepted. | yes | none |
| L17: `current` until the revert is known | wrong answers | Accepted once the sets could be compared, and impossible before. | yes | none |
| S1: two values under a thief's own tag | wrong answers | Accepted once the replicas link, and impossible before. | yes | `thief-gives-one-tag-two-values own` |
| W13: two upgraded writers follow a far stamp during an upgrade | wrong answers | Accepted. | as "the wrong order" | none |
| W13: a fast clock's write outranks those that have not seen it | wrong answers | Accepted. | yes | `fast-clock-outranks-later-writes unseen` |
| W13: concurrent writes under a second apart rank either way | wrong answers | Accepted, as with any hybrid logical clock. | yes | none |
| W24: a setting changed during a partition, or the name was retired first | wrong answers | Accepted. | yes | `retired-name-asks-nobody-for-its-writes`, for the second |
| W33: an import after a retirement or `--force`, or at two replicas during an upgrade | wrong answers | Accepted. | yes | `import-undoes-an-absent-peers-changes`, and one more |
| W34: the leftover conflict | wrong answers | Accepted. It is impossible only for a damaged replica, beyond the logs. | yes | `replaced-value-stays-as-a-conflict`, and one for scopes |
| L29: a later delete misses what a destroyed write had replaced | wrong answers | Accepted. | yes | `value-outlives-the-destroyed-write-that-replaced-it` |
| A stolen depot, a fleet without TLS, two live clones, a disk that lies about fsync, and bad memory | either | Accepted, as outside the failure model. | in the failure model | none |
| S16: a `latest` write from the future, or a parked delete whose key is still valid | loses writes | Impossible. | yes | `thiefs-delete-reaches-into-a-tunnel`, for the first |
| L29 and C72: every copy of a write, or of a file, is destroyed | loses writes | Impossible. | yes | `file-that-died-with-its-author-answers-503`, and L29's |
| W70: a forked counter's exact sum, beyond the logs | wrong answers | Impossible beyond some horizon. | yes | `fork-leaves-wrong-values counter` |
| L17: a rollback beyond the logs saves a replaced write again, or counts an increment twice | wrong answers | Impossible beyond some horizon. | yes | `reverted-machine-with-its-old-time revived` |
| W13: one writer runs 0.3.0, or only two clocks are compared | wrong answers | Impossible. | yes | `depots-wrong-clock-spreads-to-its-trains`, for the second |
| W16: a rolled-back disk | wrong answers | Impossible. | yes | `rolled-back-image-answers-with-replaced-values`, and one more |
| W24: a member that joined beyond a partition, or only old replicas in reach | wrong answers | Impossible. | yes | `replaced-train-passes-for-a-newcomer-beyond-a-partition`, for the first |
| W55, W3, W54 and a silent link | wrong answers | Impossible. | yes | one each, but for the link |
