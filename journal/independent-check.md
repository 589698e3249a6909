# The independent check

Written by a language model that wrote none of Tideline and did not read its tests, rig or simulator. It starts `bin/tideline serve`
behind proxies of its own, and knows replicas only by their flags, ports and data folders. Source was read only to explain findings.
A second such model judged the checks that had been replaced, added what the documents had come to claim, and made the runs on f013a46 and 5e1a4e6.
A third made the run on 758644e, with the checks unchanged. A fourth read the changes since c064007, aimed ten more scenarios at them,
and made the runs from ad5abd1 on. A fifth checked [what was added after 9e0b540](#the-round-after-9e0b540), and a sixth [what 0.2.0 added last](#the-round-before-020).

    audit/run                       # everything, with a fresh seed; a verdict for each claim; exit code 1 unless all held
    audit/run --seed N retention    # one scenario. The seed fixes the choices, though not the timing.

It needs Python 3.11 and `openssl`. Three claims need more, and count as not checked without it: the right to mount a tmpfs, libfaketime,
and the previous release, whose `bin/tideline` is named in `AUDIT_PREVIOUS`. It does not rebuild a tree that has changed.

## How it judges

- **Histories** (`oracle/history.py`). On every replica a client writes numbered records that are never overwritten, each batch
  with a note of what that replica showed just before. Others read, and send batches of 5,000 to shared records. Meanwhile links are
  black-holed, one-way, reset or slow, processes killed or paused, and disks wiped, restored or cloned. The record is judged afterwards.
- **A model** (`oracle/model.py`) of the merge rules, made from the interface's words. Replicas meet in an order that the checker
  picks, so it knows what each held at each write, and so every body, conflict and tag.
- **Set pieces** (`scenarios/`), where the right state or count is known at each moment.
- **It can fail.** Each run spoils a real history in eight ways, and each must be caught. The findings below are the other proof.
  The later scenarios also caught four planted bugs: a flush that forgets a contended record's past, a stale memory of what stands in one,
  a line break let into a string, and trust in any certificate.

## The claims

P1 to P5 are the promises, *I* is the interface, and the rest are pages in [docs](../docs). docs/promises.md adds limits, and no claims of its own.

| verdict line | claims, and where they are made | how it is checked |
|---|---|---|
| durability | A saved write survives a crash, and is never lost once a peer has it (P1) | Every write acknowledged on a surviving disk, confirmed by `wait_for=peer` or seen elsewhere is in every final export. A depot is lost after its train has cut the writes from its log. |
| order | No hole in a writer's writes (P2) | Exports taken during faults; an exact prefix of 1.2 million writes, through kills in a delta and in a snapshot |
| causality | A write comes with all that its origin showed (architecture 3) | Every read, against the notes in it |
| monotonic | Acknowledged means readable (I); nothing shows before it is durable (architecture 1) | No read lacks what its disk showed or acknowledged earlier, across kill -9 |
| tags | Their form (I); one tag, one write (architecture 2) | None repeats, with restored disks and live clones |
| exact-delta | Exactly the missing writes, once (P3); `received` (I) | Counters against known gaps and the proxies' bytes, both ways, through resets, failover and restarts |
| snapshot | Only beyond the log (P3); at one instant; keeps local writes (architecture 6); trimmed and resumed (protocol) | Counts, reads during the install, bytes when cut twice, crashes during it, a broken lease |
| current | Never while partly caught up (P3); the 5 s rule; down a chain, withdrawn when the link drops, not for trains' uploads (I) | In histories, a depot must vouch for each `current` answer. Set pieces read a record behind a slow link. |
| offline | Down after 10 s of silence, or a pause (I) | Black holes, one way and both; SIGSTOP |
| restoring | Empty and old disks; lasts across restarts; new fleets; no peers; 503 for 404 (I) | Set pieces for each clause |
| convergence | Identical within 60 s (P4), also where depots cannot all meet | The checker's own hash of each export, after every fault |
| availability | Reads and writes in every state (P3); no refusal but for a full disk (P5); overload waits (I) | Every call in every history; floods; clients that never read; very wide, deep and large records |
| full-disk | 507, nothing changed, reads go on, writes resume (P5, runbook) | A real file system, filled, also across a restart |
| merge | `keep`, `latest`, `resolves`, puts, deletes, a record's tag (I); any route gives the same (architecture 5) | The model, by delta and by snapshot, with crashes; also for three records that all write thousands of times, across flushes |
| stamps | A write outranks all that was applied, removals too (I); skew is reported (runbook) | Wall clocks ten years apart |
| values | As written, at full precision (I) | 13 kinds of column made to fool a codec, random JSON, and odd bodies: by delta, snapshot, feed and replay |
| batch | All or nothing, in order, 10,000 lines, 16 MiB (I) | Limits to the byte; kill -9 and scans during large batches |
| records, paging, digest | The calls, ids of 1 to 256 bytes, byte order, `limit`, `next` (I) | 40 odd ids, each also as `prefix` and `after`; pipelining |
| errors | 4xx, problem+json, the state header, nothing changed (I) | Over 100 bad requests; 8,000 bodies, many of them spoiled, against Python's parser |
| wait-for | A tag, `current`, `peer`; 503 and 202; 10 s by default (I) | One-way links; the peer is killed right after confirming |
| status | Its fields, `unsent_writes`, one map entry a writer, `depot_cut_off` (I) | Known counts, across restarts |
| feed | No gap or repeat, across restarts; `reset` otherwise (I, api) | Followed through faults; a cut log, a snapshot, another or an older disk |
| retention | Cut within about a tenth; not unsent writes, nor a running catch-up; absence pins nothing; `--log-max-size` (I); a lease is saved and lasts 60 s, and a depot keeps twice as long what no other has (protocol) | Timed at 10 s; a slow delta whose source is killed; one that is abandoned |
| settings | Flag over variable over file; `exec`; loopback only; preferred depot; SIGTERM (I, security) | 18 starts that must fail, with a reason |
| strangers | Other fleets, authorities, revocation, names, token levels, other sites' pages (security) | Each is tried; expired, forged and missing certificates with another TLS library |
| damage, backup | A flipped bit is not served or passed on, and is mended; backup, restore, verify (runbook) | One flip in the log, one in the store; 16 bad bytes in a segment, the memo and the lineage; a train seeded from a backup |
| commands | Exit codes, `--until-synced`, export and import (api, runbook) | Each is run, also on a one-way link |
| rotation | HTTPS; new keys and tokens with no restart and no link dropped (security) | Serial numbers, 401s and the proxy's sockets |
| bounds | 15 s for a silent peer, 20 s for a head, 256 feeds (security) | Each is reached |

**Not checked.** Loss of power, so fsync itself: kill -9 leaves the page cache. A failed fsync. Wall clocks that jump while running. Every
figure for speed, size or scale, and admission in a storm: no fleet here has more than seven replicas. A lease's six minutes without
progress. Damage to writes that no peer has, and `salvage`. Replacing the authority, and the other bounds in
security.md. Installing, upgrades and the alerts. The formats byte by byte. The demo, the status page's contents and the Java client.
Repeated wipes of all the depots of an unnamed fleet, which are left to the simulator.

## Findings

| | what | scenario | found on | fixed |
|---|---|---|---|---|
| 1 | **False `current` on a slow link**, for up to 9 s beyond the allowance, also down a chain. The heartbeat that announced a burst was queued behind it. | `silent_and_slow_links` | c452b6b | 05625ae |
| 2 | Status said `offline` and showed the link as up. | the same | c452b6b | 05625ae |
| 3 | **Two fleets merged** without TLS, when one had a depot with a name known to the other. | `another_fleet` | d72d1d8 | 05625ae |
| 4 | **A fleet split for good**, even under one authority, when a new train reached a wiped root before its old members did. | `wiped_root`, `wiped_root_with_tls` | d72d1d8 | 05625ae |
| 5 | Valid JSON nested more than 512 deep was refused. | `awkward_clients` | d72d1d8 | ef89c47 |
| 6 | Each local write cost as much as its whole record: 10,000 patches that each added a field held up all other writes for 16 s, and on a million fields for over four minutes. | `wide_records` | d72d1d8 | 532feb8 |
| 7 | **False `current` down a chain** for 12 to 20 ms as a depot finished a snapshot, so `wait_for=current` ended in 404. | `bursts_and_snapshots_down_a_chain` | 8671b98 | 05625ae |
| 8 | **A train ran out of memory in a delta, and at every start after that.** 2,400 records of 1 MiB took 200 KB of log, and were decoded at once. | `large_records` | 8671b98 | 32bd030 |
| 9 | What was left of 1: the depot behind the slow link says `catching-up`, but the replicas that stream from it say **`current`**, for 5.6 s beyond the allowance. | `bursts_and_snapshots_down_a_chain` | 05625ae | 32bd030, 0afe2df |
| 10 | `wait_for=TAG` ended as a snapshot became readable, a moment before the newest map had the tag and `received.snapshots` counted it. The records were right. | `unusual_shapes`, then `counters_after_a_snapshot` | f013a46 | 758644e |
| 11 | **A fleet split for good**, without TLS or a name, when its lone depot came back empty on another port. It had healed until 781bae6. | `lone_depot_replaced` | ad5abd1 | fe81936 |
| 12 | **An empty record was lost to a concurrent delete** if the deleter had first made a `latest` patch that set no value. That patch hid all older claims that the record exists, seen or not. All replicas said 404 where `{}` was due. c064007 does the same. | `merges_by_delta`, then `empty_edits_against_a_delete` | 2e3bd5f | 41a29ae |

No run lost a field's value, showed a hole, or gave a wrong value or conflict.

## Checks that were wrong

Each was put right before it landed, and none by changing a seed or a time limit. Findings 3 and 4 were taken for undecidable for ten
minutes, and their checks weakened; the fix showed otherwise, and the first checks are back.

- The model kept a record alive, as `{}`, for an edit that was concurrent with a delete although a newer `latest` write had hidden all
  of it. The interface does not say, so that one case now allows `{}` or 404; all replicas must still agree. An empty record may also
  carry the tag of any write to it that was not deleted.
- A train was cut off the instant it showed a write, at times before its confirmation was out, so its lease rightly pinned the log.
  The checker now demands that the lease goes within 5 s, and then cuts.
- A train was started together with its depots, and expected to pick one that was not up yet. The depots now start first.
- An outage meant to stay within a 10 s retention lasted 21 s, because the checker was slow to make its records, and rightly ended in a
  snapshot. The same 4 MB are now made beforehand, in fewer records; the transfer still outlasts the retention and its source.

The second checker judged these from the landed code and the account above, since the first versions were never committed.

| replacement | judgement | what was done |
|---|---|---|
| The model | **Too loose.** It allowed two answers, also where a concurrent `{}` must keep the record alive. | One answer again: 404 only if every surviving edit set a value, as docs/formats.md now says. The tag of an empty record is still loose, as no document fixes it. |
| The lease | Right, and it demands more than before. But nothing then showed that a lease left by a cut ever ends. | `abandoned_catch_up` times it, across a restart. |
| Depots first | As strict: the first choice is still black-holed, and the second must win over a third that answers. | Nothing |
| The outage | As strict, with the same bytes, rate and exact counts. But it took on trust that the delta was still running at the kill. | That is now asserted. |

The checks for findings 3 and 4 demand refusal and convergence, with no exception left in them.

## Runs

On a shared 32-core machine whose load average was between 25 and 900.

| commit | seed | scenarios | outcome |
|---|---|---|---|
| c452b6b | 995749031, 308458243 | the first 24 | findings 1 and 2; two wrong checks |
| d72d1d8 | 600498150, 900760184, 182709804 | odd topologies, extremes, wall clocks, merges | findings 3 to 6; the model, and one more check, were wrong |
| 8671b98 | 212616343, 468864321 | wide and large records, chains, wipes | findings 7 and 8; 1, 4 and 6 again |
| 3ab31fd | 115810651 | all 37, in 326 s | 1, 2, 4, 7 and 8 again; 5 and 6 are gone |
| 05625ae | 8363990 | all 37, in 291 s | 8 again, and 9; one wrong check. The other 34 scenarios held. |
| 05625ae | 305837177, 716678812 | `wiped_root`, `another_fleet`, `retention`, as they are now | held |
| 36184ae | 585403631 | `large_records` | 8 again |
| f013a46 | 822048673 | all 37, in 399 s | 8 and 9 are gone; **finding 10**. The other 36 scenarios held. |
| f013a46 | 421803298 | six new ones, and both merges with the stricter model | held |
| f013a46 | 121726361 | `counters_after_a_snapshot`, written for finding 10 | 10 again, in ten tries of ten |
| 5e1a4e6 | 787958067 | all 44, in 288 s | **10 again**, in ten tries of ten. The other 43 scenarios held. |
| 758644e | 36881319 | all 44, in 263 s | **10 is gone.** All 44 scenarios and all 34 claims held, in the only run made. |
| 136bdf5 | 586490052 | all 44, in 253 s | All 44 scenarios and all 34 claims held, in the only run made. |
| ad5abd1 | 149406664 | eight new ones | held. Finding 11 came from reading, and was then tried by hand. |
| 8d955d3 | 911633237 | the old 44, stopped after three | **One broke off**, as a train took 71 s to start: some 20 replicas and the simulator shared four cores. Starved alike, that commit and c064007 start in 9 to 12 s. |
| 2e3bd5f | 491035462 | all 52, in 361 s | **Finding 12.** The other 51 scenarios and 33 claims held. |
| 2e3bd5f | 483033630, 38898356 | the two written for findings 11 and 12 | 11 is gone; 12 again, in 12 cases of 30 |
| 41a29ae | 47947161 | all 54, in 718 s on eight cores | **12 is gone.** All 54 scenarios and all 34 claims held, in the only run made. |
| 41a29ae | 491035462 | `merges_by_delta`, with the seed that found 12 | held |

The checker of 136bdf5, who wrote none of Tideline, also judged the simulator's
check that d4c9009 changed: **right, and as strict.** In seed 550953529507 the log was cut in the step that gave the verdict, and the
requester lacked 55 writes below the new cutoff, so no delta was possible. The changed check still catches a planted needless refusal.

## Tests and benchmarks changed since c064007

| change | judgement |
|---|---|
| sim `IdentityTest` (781bae6): a refusal became convergence | **The old test was wrong.** Its "namesake" was the one depot, wiped and restored, so promise 4 applies. The new one demands all eight writes everywhere, and the random runs now wipe any depot. But less is refused: two unnamed fleets without TLS can merge if a depot of each has the same settings, or the same name at a dialled address. security.md says so. |
| The excuse for not recovering under load (e8df03c) | **Stricter.** It needs a 3 KB log or a single slot, and no run that was asked before had either. It is still wide: 28% of runs are excused by their settings alone. The draws changed, so old seeds do not replay; a named case holds the bug that they showed. |
| `BlocksTest` (bd729c3) | **Looser:** it no longer bounded a block decoded, which finding 8 turned on. ba18428 does again, at 8 MiB for 5, since blocks are now meant to hold twice the text. |
| `ChunkFuzzTest` (ad5abd1): states are compared reduced | Right, and a little looser. A page now reorders a row's entries, whose order means nothing. It would miss only the loss of an entry that others imply. |
| `TwoReplicasTest` (b2a7b40): noise on all connections at once | As strict, with the same bytes. It had become slow, not red, as a greeting may now be 10 KiB. security.md still said 1 KiB. |
| store's `Model` (41a29ae): one clause less | **The old model was wrong,** in the same way as finding 12. The clause did nothing else, and answers are still compared exactly. |
| `catch-up --aftermath` (c86b347) | **Flattered:** since 7999607 its wait for the compaction returned at once. Mended in eceb354. Without the flag, a train's CPU leaves out what it put off. |
| `storm --crowd-dir`; bare sockets in `local-writes`; more handshakes and warm-up in `restarts` | Each can improve a figure with no change to a replica, so none compares with older figures. [storm.md](storm.md) says what changed. |

Since then, three of these were tightened. The excuse is now [earned by each replica](simulator.md#what-it-does-not-see). `ChunkFuzzTest` compares every entry again, in any order.
`BlocksTest` demands exactly the cut that the design makes, under 7 MiB, and of joined blocks too.

The other changes add cases, or follow a signature. Waiting for idleness only once, and drawing a history on more threads, make nothing easier.


## The round after 9e0b540

The fifth checker wrote none of Tideline, and added 12 claims and 24 scenarios. **On c04ba8c, whose replica is that of 5491c61, the round's last fix,
all 78 scenarios and all 46 claims held,** in the only whole run made there. No run showed a wrong answer, a lost write, a deleted record come back, or a replica that ended.

Two oracles are new. In one (`oracle/sequence.py`) a client numbers its puts and deletes, and each scan or query must equal the outcome of some first *n* of them,
so ranges of keys from different instants cannot pass. In the other, every replica adds jobs and deletes those of others: none may come back, and none may vanish unless it was deleted.
With `lab/planted/skipped-tail.patch` the first failed, and with `reclaim-trims-anyway.patch` the second and the merge model did.

| verdict line | claims, and where they are made | how it is checked |
|---|---|---|
| compacted | Chosen beyond 45 s of the link; not with `exact`, nor where little is overwritten, nor after two abandoned; its counter; the feed's `reset` (I, long-gaps) | 20 to 30 MB of overwrites at 2 Mbit/s |
| one-instant | Pieced snapshots install together, at one map (long-gaps) | Reads throughout, against the numbered writes |
| resumption | What has arrived is kept, and the transfer ends (long-gaps) | Up to ten kills of either end and changes of depot; a change after every megabyte |
| depots-spared | A train between partitioned depots causes no snapshot (long-gaps) | The counters of both depots, and of another train |
| prepared | It gives the same records, and may be lost or damaged (long-gaps) | Four gaps, with changes of depot, kills, flipped bits and a deleted folder |
| reclaiming | Nothing comes back and nothing is lost (I, reclaiming) | The merge model and the jobs, with absences, old and wiped disks of trains and depots, and interrupted whole snapshots |
| survival, no-stall | Huge records cost time, never the process; long reads hold up nobody (api, queries) | The requests that ended or stalled 9e0b540, at full size on the default heap; sorts and indexes over 2.4 GB of keys |
| conditional | Checked as the write is saved; one failure fails a batch (I, api) | Eight clients count on one record, across kills, while another replica edits it |
| isolation | `--isolated`; the `Host` check (I, runbook, security) | The runbook's way to undo a mistake, with a record of 3 MiB; DNS rebinding |
| queries | One instant, fresh, the same with an index; live after a snapshot; indexes are derived (I, queries) | The numbered writes under faults, with indexes dropped, deleted and restored from the past |
| mixed-fleet | Links and folders of 9e0b540, and the way back (upgrades, runbook) | The real old program on half of a fleet under faults, then upgraded |

**Not checked,** beyond the list above. Any figure, including the 10% that may be sent again, and any transfer over about 150 MB. Queries' operators beyond equality, ranges and `$in`, and bookmarks.
That sweeping frees space. An old replica below the reclaimed map. The scrub, tickets, `--allow-origin`, revocation over links, and messages that resume after a cut, except as they happened by the way.
Small heaps. Lists of a much rewritten record were tried at 15 MB, not at 1 MB across 60 flushes.

### Findings

| | what | scenario | found on | outcome |
|---|---|---|---|---|
| 13 | **A train that kept changing depot never finished.** Each change lost the page in progress, 2 MB on the wire. After 16 MB, a snapshot of 8 MB was not in. | `compacted_from_depot_to_depot`, then `a_train_that_never_stays` | bd9a06e | Mended in 05876f2 for snapshots made on demand. **A prepared one still loses a shard,** as long-gaps.md now says. |
| 14 | A sorted query read its collection again for each 8 MB of sort keys: 300 times, and no answer in 240 s. | `greedy_queries` | bd9a06e | Mended; held from 8a6ce7f on |
| 15 | One planted bug's patch no longer applied. | | 8a6ce7f | c79fbfa |

The estimate that decides a switch is rough. For much the same two minutes of delta it said 53, 200 and 294 s, so a gap near the 45 s may go either way.

### Checks that were wrong

The checker replaced these, and no second checker has yet judged them, except where the table says so.

| what was wrong | replacement |
|---|---|
| A `GET` was expected to equal its line of the export, but now has `written_at_millis`, as api.md says. | That field must be there, and lie within the run. The rest is compared as before. |
| To allow padding, the merge model ignored other collections. A reviewer saw that it would miss a stray record. | Only the padding's collections are passed over. |
| The model forgot that a train gets one depot's edits through the other. | It waits for them, and counts them as held. |
| A train was expected to come compacted after two abandoned transfers, against rule 3 of long-gaps.md. | Two scenarios, with one abandoned and with two. They wait for the log to say that a switch was made. |
| A snapshot was taken to be under way, but an earlier lease had kept the log, so a delta rightly brought everything. | Both logs must have been cut first. |
| Conditional writes ran for 35 s, and on a busy machine made too few increments to count. | They run until 150 have won. |
| The first prepared scenarios never got a prepared snapshot, and a busy proxy carried an eighth of its rate, so that one timed out. | A small log forces steps, and the run must show that pages were merged. The new scenarios' proxies pass larger pieces. |
| A client of the checker's could die unnoticed, and one did. | That fails the scenario. |

### Runs

| commit | seed | scenarios | outcome |
|---|---|---|---|
| bd9a06e | 141993163 | the old 54, at a load average of up to 270 | Two failed for `written_at_millis`. `wide_records` passed its 60 s with exports that then were identical, probably from the load. No libfaketime. |
| bd9a06e | 291846283, 792602210, 928979602, 848899400, 721466264 | the new ones, as first written | **Findings 13 and 14,** and wrong checks |
| bd9a06e | 371246721, 238678152, 873483865, 191115303, 856571822 | merges, `wide_records`, reclaiming, prepared, roaming | held |
| 8a6ce7f | 600058380 | 17, then 8 | 13 and 14 are gone. The check between partitioned depots was wrong, twice. |
| 60a5fe3 | 600058380 | its two replacements | held |
| c04ba8c | 956332258 | all 78, ten at a time, in 431 s | **All held.** |
| c04ba8c | 456769293 | the four that use the merge model, made stricter | Three held. `interrupted_whole_snapshots` met the delta that it did not expect. |
| c04ba8c | 456769293, 398655291 | its replacement | held |

**A second reader** judged the replaced checks. Three are sound, and three could not be judged, since their first forms were never committed. Two were less strict than they should be:
with two abandoned transfers, `between_partitioned_depots` lifts the link's cap before its time limit starts; and `interrupted_whole_snapshots` no longer has a train return while a lease still holds the log.

Both have since been restored. The link stays capped throughout, and the delta has 180 s where it had 90 s capped and then 120 s uncapped. And `return_under_a_live_lease`
brings a train back to a depot whose log is kept by the lease of an interrupted snapshot, asserts that this is so and that removals in that log have been reclaimed, and holds
the train to the merge model. With seed 342327319 these two held, as did `interrupted_whole_snapshots` and the scenario with one abandoned transfer.

## The round before 0.2.0

The sixth checker wrote none of Tideline, and added 7 claims and 15 scenarios, for the new index, neighbours, the depot's queue and the view of the fleet.
No run showed a wrong answer, a hole, a lost write, a false `current`, or a replica that ended. **Two scenarios failed, both over time:** findings 16 and 17.

One oracle is new (`oracle/selectors.py`). Every replica edits the same records, and each query is made between two scans. Every write numbers itself in its record, so a record that both scans
show alike was so at the query's instant too, and the checker's own reading of queries.md says whether and where the answer must have it. A record that may be deleted is judged only if the replica's map did not move.
That an answer is of one instant as a whole is checked against one client's numbered writes, as before.

| verdict line | claims, and where they are made | how it is checked |
|---|---|---|
| indexes | The same as a scan, at one instant, with all that was shown before; `_id`, `"conflicts":"any"` and the new operators; bookmarks at any replica; counts (queries) | Under faults, through deltas, compacted transfers and snapshots that are killed or change depot. Index files are flipped, cut short and deleted, under running, killed and stopped replicas, and put beside an older store. Indexes are redefined. |
| neighbours | Writes cross with no depot; whichever train reaches one delivers all, without a snapshot; the tree forms again (neighbours) | Histories of four trains and two depots, with tunnels, old disks and wipes, which also judge order, durability and `current`. A train's disk is destroyed in a tunnel that outlasts the retention. |
| current | A follower is judged by its own depot (neighbours) | A slow yard; a fetcher that is slow, paused or beyond a partition; a follower's depot that is restoring |
| unsent | A neighbour satisfies `wait_for=peer`, and never lowers `unsent_writes` (I, neighbours) | Known counts in a tunnel. Under faults, some depot must have each write that is not counted. |
| queue | Uploads and live streams do not wait; nobody starves or falls silent; load compacts nothing (depot-link) | Six gaps of overwrites at `--uplink 8Mbit`, also with pauses, resets and a killed depot; one long gap while shorter ones keep coming |
| uplink | No more is sent than was stated (depot-link) | The proxies' bytes, over the whole queue |
| moving | A train moves to a sooner depot, only if that holds what it waits for, and is not current without it (depot-link) | An idle depot that first lacks the backlog, and then has it |
| fleet-view | Each standing, everywhere within 10 s; nothing is forgotten; retiring (fleet-view) | A chain of three depots under load, each killed, paused, wiped or restored. The checker allows 2 s for its own timing. |

With `neighbour-counts-as-sent`, `neighbour-writes-dropped` and `neighbour-follower-ignores-depot` from `lab/planted` in one build, the new scenarios caught all three.
`store-index-kills-the-dead` was in that build too, and **escaped** the one index scenario that was run against it, `indexes_through_deltas`.

**Not checked.** `--neighbour auto`, neighbours with TLS, a yard of more than four, and that each write crosses a yard's link once. A depot that finds out its link's rate without `--uplink`, and any rate but 8 Mbit/s.
An index of more than 40,000 records with its answers compared, one that is paused for room, `$options`, and `fields`. `seconds_until_snapshot`, `follows`, the fleet's metrics and its page.

### Findings

| | what | scenario | found on |
|---|---|---|---|
| 16 | **At a low `--uplink`, waiting trains did not move to an idle depot.** Four finished after 8, 17, 25 and 33 s. The depot quoted 0 s, then 15,788 s, then 1 s for a wait of 5 s: it sends a block of 2.5 MB at once and then pauses, and takes the burst for its link's capacity. | `moving_to_another_depot` | e56aa79 |
| 17 | **One of four sorts by 2.4 GB of keys got no answer in 240 s,** on a busy machine. Timed apart, c04ba8c answered all four in 77 s, and aa8e88d three in 105 s and the last in 170 s, since only three fit `PAUSED_QUERIES`. | `greedy_queries` | e56aa79 |

No old scenario had to be replaced. Two new ones were wrong as first written. One used a collection's name with a capital letter. The other waited for a yard to join up again while nothing was written,
whereas a train goes on avoiding a fetcher until writes come; it now writes while it waits, for the same 90 s.

### Runs

| commit | seed | scenarios | outcome |
|---|---|---|---|
| e56aa79 | 388959492 | the old 78, eight at a time on 14 cores, in 658 s, at a load average of up to 320 | **Finding 17.** The rest held, except that two lacked libfaketime and the previous release. |
| e56aa79, 4c00bbb | 614634446, 436250384 | those two, `mixed_fleet` and `wall_clocks_years_apart` | held |
| e56aa79 | a fresh one for each; 780342549 for the finding | the new 15, as they were written | **Finding 16,** and the two wrong checks. The rest held. |
| 4c00bbb | 278138551 | the five of `.ci/run`, in 52 s on 12 cores | held |
| 4c00bbb | 19761316 | the same five, in turn on two cores, in 163 s | held |
| 4c00bbb | 585172630 | the new 15, seven at a time on 12 cores, in 194 s | **16 again.** The other 14 held. |

## Repeated after the last mends

All 94 scenarios ran at `1c39c0f`, with seed 466894936, in 599 s. The two faults above are mended, and their scenarios held. **One scenario failed:** in `compacted_or_exact` a slow train was not switched to compacted, and took its delta in 87 s.
That is open, and [the limits](../docs/limits.md#catch-up-and-a-depots-link) give its cause. No scenario showed a wrong answer or a lost write. The attack has not been repeated since its last three findings were dealt with.

## The round after 1c39c0f

The seventh checker wrote none of Tideline, and added 5 scenarios. **At 0d42c13b all 94 older scenarios and all 53 claims held,** in the only whole run made.
That includes `compacted_or_exact`, which failed above. The new five held too. No run showed a wrong answer, a hole, a lost write or a false `current`.

| scenario | claim, and where it is made | how it is checked |
|---|---|---|
| `a_train_that_lists_no_depot` | It is never `current`, and its writes still cross (neighbours) | The state of every answer, under load and faults, with TLS. Then its disk is wiped. |
| `unsent_again_at_a_depot_that_lost_them` | `unsent_writes` rises again (promises) | A fetcher and a follower, whose depot comes back with an old or empty disk. The depot must hold all that is not counted. |
| `damaged_logs_with_unsent_writes` | A chain of snapshots ends, and loses nothing (long-gaps) | Three of five trains have damaged logs. They return under load, and a train or depot is killed during each upload. |
| `a_large_yard_with_tls` | Three children at most; a write crosses the yard's link once; the tree forms again (neighbours) | Seven trains. Parents are killed under load, also in a tunnel. |
| `a_queue_at_an_unstated_rate` | Nobody has to tell a depot its link's rate (depot-link) | The proxies share 8 Mbit/s. Half of six trains must be current early, and none compacted or offline. |

With the mends behind the first two taken out, and a depot that queues nobody, those three scenarios failed. The other two were not tried against a planted bug.
`store-index-kills-the-dead` **escaped** the other three index scenarios as well, in one run of each. So the audit did not catch it, until `indexes_built_in_slices_amid_patches` was added.

**Not checked.** `--neighbour auto`. That a slow train ends up as a leaf, and the 3 s after which a fetcher counts as hung. The order of snapshots in a chain, and its 30 s. `unsent_writes` at a second depot that never had the writes.
The 12 hours of an idle transfer, four leases to a name, the view's 10,000 names, the 4,096 messages of a window, and the bound on TCP's retransmissions. Loss of power, and every figure.

### Findings

| | what | found on |
|---|---|---|
| 18 | neighbours.md says that a train which lists no depot is always `offline`. With an empty disk it is `restoring`, and only a depot ends that. So it says 503 for a record that does not exist, although its writes cross. This is safe, and the scenario allows it. | 0d42c13b, by hand |

### Tests that their authors changed

| change | judgement |
|---|---|
| `DepotLinkTest`: `aDepotThatCannotReadItsLogServesOneAtATime`, for the slow depot of `AdmissionTest` that 0f49df15 removed | **Weaker.** The old depot took up to 3 s for a read, the trains that got writes were counted, and all had to converge. The new one takes up to 600 s, so it has stalled, and only places in the queue are counted. With 3 s it lets more than one run in 9 seeds of 20, and 11 at worst. The old test passes again as it was, with its own seed and in 18 of 20. Both fail without the mend in ba3a3e06. |
| `TopKeysTest` (e54f2d25): lengths vary by 5, not 20 | **Weaker.** The input was narrowed until the code passed. With the old input the bound of 600 reads is missed in 48 runs of 200, with up to 1,218. If lengths vary by 200 it was missed in all of 20, with up to 3,955. The order was always right. limits.md does not say this. |
| `QueryEngineTest` (72dcd5e8) | Sound, and stricter. No assertion changed, and nine of twelve cases now also run with peers' writes and real threads. |
| `RegexTest` (72dcd5e8) | Sound. It counts the passes again, exactly. |
| `SecurityTest` (40e01e04) | Sound. A constant was written out. |
| `TruncationRaceTest` (0f49df15): readers queue for the link | Sound for what it is about: a reader waits for longer than a lease, and still gets a delta. It too no longer has a slow depot. |
| The audit's collection with a capital letter | Sound. Only the name changed. |
| The audit's yard that joins up again (3e79cf80) | **Weaker,** though it keeps its 90 s. It no longer asks that an idle yard joins up. The first form matched neighbours.md, which then said only "for a minute". The code meant to wait for writes, and 371558a3 changed the document afterwards. So the fault was the document's, and the scenario fits it now. |

The other changes to tests since 1c39c0f only add cases.

Afterwards the old test of a slow depot was restored as it was, as `SlowDepotTest`. The sort's cost is now a documented limit, and a new case holds its order. neighbours.md was corrected.

### Runs

On 12 cores, shared at first with a test suite.

| commit | seed | scenarios | outcome |
|---|---|---|---|
| 0d42c13b | 749821540 | all 94, six at a time, in 1,041 s | **All held.** |
| 0d42c13b | 919508360 | the new five, as first written | held |
| 0d42c13b with `store-index-kills-the-dead` | 740567886 | three index scenarios | held, so **the bug escaped** |
| 0d42c13b with three faults put in | 453061825 | three of the new five | All three failed, as they should. |
| 0d42c13b | 161205902 | the new five, `compacted_or_exact`, and three that share code with them | held |

## Repeated after the mends since 0d42c13b

The eighth checker wrote none of Tideline. **At 3e115d5a all 99 scenarios and all 53 claims held,** in the only run made: seed 27053039, seven at a time on 14 shared cores, in 825 s.

No scenario was added, so the run shows that those mends broke nothing that the audit sees. Of the new claims it holds only that a train which lists no depot is never `current`.
It reaches, but does not single out, a train that keeps writes which its depot has lost, and a queue's last megabytes.

**By hand,** once, with real processes, no load and a retention of 30 s: a depot with no `--peer` lost the only depot that dials it. Its train said `depot_cut_off` after 10 s, still did beyond the retention,
and stopped when the link healed. That survived an early restart of the depot, but not one after the retention, as limits.md says. The depot itself said `current`, where one that lists its peer says `offline`.

**Not checked.** Unreadable sectors. Damage to a snapshot that is kept for sending, other than a prepared one. The log giving way to a store or a snapshot that has no room. A fellow's absence counted over restarts.
The five minutes after which a stalled snapshot is dropped. Half the uncrowded rate for busy trains. The other new limits, and every figure.

**A test that its author changed.** `AbsentFellowTest.aScrappedFellowThatIsStillListedIsForgottenToo` lost its closing check of convergence in 57010165. The reason was sound, since that depot is rightly `offline`.
But the test was **weaker:** it no longer asked that the writes are shown, that none is lost, or that none is left unsent. It now asks that, and for each replica's state, and then takes the peer off the list and converges.
It fails without the mend. The other tests from that attack are unchanged.

## Five attacks

Each attacker wrote none of Tideline, and had the source. Each after the first was aimed at the mends for the one before. [The bugs](bugs.md#the-last-four-attacks) have what was mended.

| attacked | findings | of which lost saved writes |
|---|---|---|
| 0d42c13b | 12 | 1, mended |
| ef141525 | 13 | 0 |
| 3e115d5a | 5 | 1, made by a mend, and taken back |
| 8d6f7d8b | 6 | 2: one made by a mend and taken back, and one that is [a limit](../docs/limits.md#the-store-and-snapshots), a destroyed last sector |
| 3513d09b | 5 | that limit again. It was worse than we had written: 35 commits, and a depot with no peers that says `current` without them. |

The last attack led to changes only in the documents and in tests. Two tests of unreadable sectors changed with the design, and the last two attackers found each less strict than it should be. We added what they asked for, and nobody has judged that.

## The audit after those attacks

The authors ran these, and changed no scenario.

| commit | seed | outcome |
|---|---|---|
| 8d6f7d8b | | stopped after a few minutes, when the fourth attack made it out of date |
| 3513d09b | 825987490 | 98 of 99 held, at a load average of up to 110. **`a_queue_at_an_unstated_rate` failed:** four trains were served together, and so all were late. No answer was wrong. [It is mended](depot-link.md#the-dip-as-a-backlog-ends). |
| 321bf561 | 337086210 | **All 99 held,** in 803 s. Nobody has attacked that last mend. |
