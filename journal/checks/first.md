# The first check, at commit 0b2edc2

This is [the list of promises](../../audit/history/PROMISES.md) as it first stood, with the results that it then held.

The ids are fixed: add rows, but never renumber or reword one. Only correctness is listed, and no speeds.
`B` rows are the customer's, at their full strength. Where the documents promise less, the row says so, and the customer's words still count.
`D` rows are what the documents add. "Brief" is the written brief, and "customer" is what the customer said besides. Other names are files in `docs/`, unless they are at the top of the repository.

The last column is what `check-history` found in [the runs below](#the-runs). "Held" says only that random faults on 8 to 11 processes with small data did not break it.
The reproducers in `audit/known/`, and the tests that have replaced them, aim at single cases, and break several promises that held here.

## The customer's promises

| id | promise | where | how the documents weaken it | result at 0b2edc2 |
|---|---|---|---|---|
| B1 | A write that was answered with a tag survives any crash of its replica, a power cut included. | brief, promise 1; README 1 | "The disk must honour fsync" (promises 1). | held, 771,950 checks |
| B2 | Once any peer has a write, it is never lost. | brief, promise 1; README 1 | README promises only that it survives "the loss of that replica". It is lost "if every disk that holds it is destroyed" (promises 1). | held, 2,227 checks |
| B3 | Every write has a tag of writer, clock and tick, and no tag ever names two writes, whatever happens to disks. | brief; architecture, invariant 2 | | held, 884,843 checks |
| B4 | Every replica applies each writer's writes in tick order, without holes. | brief, promise 2 | A snapshot or a compacted transfer skips the writes that were overwritten (long-gaps). | held, 5.8 million checks (by the change feeds) |
| B5 | No reader sees tick n of a writer while an earlier tick of that writer is missing. | brief, promise 2; README 2 | "This is order at one replica" (promises 2). | held, 695,340 checks |
| B6 | A catch-up delivers exactly the missing writes, each applied once, or else refuses and installs a snapshot. | brief, promise 3; README 3 | "A write can cross a link that did not need it, and is then dropped and counted" (promises 3). | held, 5.8 million checks (by the change feeds) |
| B7 | A returning replica gets its missed writes from a peer's log whenever a log covers the gap. Only a gap that is unknown, ahead or below the cutoff falls back to a snapshot. | brief, paragraphs 1 and 2 | By default a slow train gets a *compacted* transfer, which is a snapshot, although the log covers its gap (README; long-gaps). A depot can misjudge a link as slow (limits). A train with a damaged log "sends one round of snapshots through the fleet" (long-gaps). | **broken** in 1 run: one compacted transfer, as designed |
| B8 | If the gap is gone, the replica learns so at once, and takes a snapshot. | brief, paragraph 1 | A depot takes no snapshot from a train for up to one retention while a fellow depot is unreachable, or a listed peer has never answered. Neighbours that both list depots exchange no snapshots (long-gaps; limits). | not checked by this tool |
| B9 | Truncation in the middle of a delta loses nothing and leaves no hole: the delta ends whole, or becomes a snapshot. | brief, first failure | A full log or disk overrides the lease (protocol). | not checked by this tool |
| B10 | When 700 trains reconnect within a minute, the depots stay up, and the trains do not fall back to snapshots en masse. | brief, second failure | A depot with the default heap "ran out of memory with 700" uploading trains, so "at most 200 trains for each 2 GB of heap". In the large storm the depots' links were not capped (limits; README). | not checked by this tool |
| B11 | A replica never reports itself current while it is partly caught up. | brief, promise 3; README 3 | `current` allows 5 s of lag, lasts for 10 s in a tunnel, and "for as long as it likes at a depot that is itself cut off" (promises 3). A depot with no `--peer` is `current` at once, even with an empty or damaged disk (runbook; disk-faults; limits). | **broken** in 1 run: a wiped depot with no `--peer` is `current` while empty. Held otherwise, allowing what D21 and D22 allow |
| B12 | A replica keeps serving local reads and writes while it is cut off, and throughout a catch-up. | brief, first sentence and promise 3; README 3 | A restoring replica says 503 for 404. After damage to its store, an offline replica "cannot show its old data" (disk-faults). Reads have limits, writes wait under overload, and queries wait for an index that is being built (limits; queries). | **broken** in 7 runs: damage to the store closes the port for up to 3 s, for writes too, and a refused read gives 500. Held without those two faults |
| B13 | Within 60 s of all links healing and writes stopping, every replica holds identical data. | brief, promise 4; README 4 | Only "provided that the backlog can cross the link and be applied in that time" (README 4): 5 h 58 min takes 251 s with `--catch-up exact`. The depots must be connected through the peers that they list. The waits under B8 can last for hours (limits). | held, 90 checks (for backlogs of up to 1.2 million writes) |
| B14 | A write is refused only when the local disk is full. | brief, promise 5; README 5 | "One breach is known": 413 for a write that replaces some four million values. Also 503 beyond 128 heavy conditional writes, 413 for conditions on over 32 MB, and 503 for a request that meets damage in the store (limits; disk-faults). | held, 391,294 checks (for answers; a closed port counts under B12) |
| B15 | Replicas converge by themselves when they reconnect, with no operator. | brief, first sentence | An operator is needed for a sector that cannot be read, for writes left in `salvage/`, for a depot that stays `restoring`, for replicas that differ, and for a depot that has founded another fleet (disk-faults; runbook). | held, 90 checks |
| B16 | Each replica's two maps are true: the newest says what it holds, and the oldest what its log can still replay. | brief, paragraph 2; architecture, invariant 4 | | held, 124,748 checks (the newest map only) |
| B17 | Thousands of writers with restarted clocks do not make maps and handshakes grow without bound. | brief, third failure | The lineage on disk grows with every restart (promises, bounds). | not checked by this tool |
| B18 | Killing, pausing, cutting off or restarting a node never causes a wrong answer: what a replica has once shown, it goes on showing until a later write replaces it. | customer; architecture, invariants 1 and 6 | | held, 760,623 checks |
| B19 | A node that comes back with an old or empty disk catches up before it answers. | customer | It answers at once. While `restoring`, only a 404 becomes a 503: old records, short lists, counts and conditional writes are answered as usual (api). An old disk is not known to be old until a peer says so. | **broken** in 31 runs: nearly all those that lost a disk |
| B20 | Such a node catches up before it votes: it does not say `current`, or let another replica take its word, while it lacks writes that it once held and that the fleet still has. | customer; disk-faults | Not so for a depot with no `--peer` (runbook; limits). A disk counts as old only if a peer holds *its own* writes that it lacks. | **broken** in 4 runs: a train at a depot that was cut off, and a depot with no `--peer`. Also `wiped-train-denies-a-write-that-its-neighbour-holds` |
| B21 | Data that was confirmed as saved, or that cannot be replaced, is never lost while a readable copy of it exists. | customer | A destroyed last sector drops every commit that touches it "without a word". Intact writes behind a destroyed one stay in `salvage/`, as do unsent ones after a second fault (disk-faults; limits). | held, 771,950 checks (but nothing is demanded of a damaged log) |
| B22 | A replica carries on without data that can be recomputed (indexes, prepared or half-received snapshots, the view of the fleet), and neither waits nor stops for it. | customer; architecture, "Optional work never ends the process" | "A query waits for an index that is being built" (queries). "A failure to repack the log, or to make a snapshot for a peer, still stops the replica" (limits). | held, 22,217 checks (no error and no exit; waits are not timed) |

## Writes

| id | promise | where | how the documents weaken it | result at 0b2edc2 |
|---|---|---|---|---|
| D1 | Once a write is answered, every later read at that replica shows it, or something that replaced it. | api, Records | | held, 758,768 checks |
| D2 | A 200 to `wait_for=peer` means that a second replica has the write on disk, so it survives the loss of any one disk. A 202 is saved here all the same. | README 1; api | The second disk may be a neighbour's. | held, 16,468 checks |
| D3 | When `unsent_writes` is 0, or `status --until-synced` succeeds, another replica holds all of this one's writes (for a train, a depot does), so its disk may be wiped. | promises 1; runbook | It leaves out writes in `salvage/`, and those carried for neighbours (limits). | held, 52,859 checks |
| D4 | A write that got a 4xx or a 507 has changed nothing, anywhere, ever. | api, Errors | | held, 20.3 million checks |
| D5 | A batch is saved all or nothing, and in order, on the replica that takes it, also through a crash. | api; modelling | Another replica may show its first part before the rest. | held, 390,013 checks |
| D6 | A conditional write succeeds only if its condition holds at that replica in the step that saves it. An ETag changes whenever the body or the conflicts do. | api | "No lock on the fleet", and it is checked "in whatever state" the replica is. | held, 61,754 checks |
| D7 | On a full disk, writes get 507, reads go on, derived data gives way first, and writes resume by themselves once there is room. | disk-faults; limits | A store needs room to merge its files. A start needs room if the folder is new or an install was interrupted (limits; promises 5). | held, 43,536 checks (507 only when full, and writes resume) |
| D8 | A failed fsync is never followed by an acknowledgement, and nothing that was acknowledged is lost by it. | promises 1; runbook | The process exits. | held, 211 checks |

## Reads and merging

| id | promise | where | how the documents weaken it | result at 0b2edc2 |
|---|---|---|---|---|
| D9 | A reader never sees a write without all that its writer had seen. A scan's page, a query and an export are each of one instant. | README 2; architecture, invariants 3 and 6; openapi | After damage to the newest segment, a salvaged write may be seen without one that its author had read (limits). | held, 6.4 million checks |
| D10 | A read that succeeds with `wait_for=TAG` shows that write, and all that its writer had seen. | api | | held, 57,785 checks |
| D11 | Every value that is read was written to that field of that record, and comes back unchanged, under its own tag. Bad bytes are never served or forwarded. | api; disk-faults | | held, 28.7 million checks |
| D12 | Writes to different fields both take effect, and concurrent `keep` values of one field all survive, in `body` or `conflicts`, until a write replaces or names them. A `keep` delete removes only what its replica had seen. | api; modelling | | held, 683,516 checks |
| D13 | Of `latest` writes the newest wins, and hides all older values for good. A write outranks all that its replica had applied, whatever the wall clocks say. | api; promises 4 | A clock that is far ahead makes later times wrong. | held, 683,516 checks |
| D14 | A deleted record or a replaced value never comes back, and no write is lost by reclaiming, however long a replica was away and whatever disk is restored. | reclaiming; promises 4 | | held, 683,516 checks |
| D15 | Replicas that hold the same writes show the same records, conflicts, exports and digests, whatever the order or route. No remote write is refused. | architecture, invariant 5; long-gaps | | held, 841 checks |
| D16 | A query returns exactly the matching records, in order, with or without an index, and includes every write that the replica showed before the call. So do counts and `/v1/conflicts`. | queries | | held, 1.1 million checks |
| D17 | Paging a scan or a query gives each unchanged record once, in order. A bookmark works at any replica, and outlasts changes. | api; queries | Not if its sort values are over 4 KB and have changed (409). | held, 797,231 checks |
| D18 | A live query sends the whole answer again whenever it has changed, a snapshot included. | queries | | **broken** in 10 runs: `live-query-sleeps-after-a-pause` |
| D19 | A change feed gives every write as it was made, and goes on from `Last-Event-ID` without a gap or a repeat, also after a restart. If it cannot, it sends `reset`. A record that is read after its change shows it. | api, Following changes | | held, 6.4 million checks |

## States

| id | promise | where | how the documents weaken it | result at 0b2edc2 |
|---|---|---|---|---|
| D20 | Every answer has a `Tideline-State`, and a restoring replica never says 404. | api; README 3 | | held, 1.3 million checks |
| D21 | A replica that lists a `--peer` does not say `current` once it has heard from no depot for 10 s, also if it was itself paused. A neighbour never makes it `current`. | api; protocol; neighbours | | held, 561,938 checks |
| D22 | An answer marked `current`, or given to `wait_for=current`, shows all that the replica's depot announced over 5 s before. A train is not `current` while its depot is restoring or catching up from another. | promises 3; protocol | Plus the 10 s of D21. | held, 473,508 checks |
| D23 | After healing, every replica comes to say `current`, with the same newest map and no unsent writes. | promises 4 | A depot whose lost writes never come back stays `restoring` (disk-faults). | held, 90 checks |
| D24 | Trains that are neighbours see each other's writes with no depot in reach, and whichever reaches a depot first delivers everyone's. | README; neighbours | Not if one is below the other's cutoff. Without TLS, not before each has reached a depot (limits). | not checked by this tool |
| D25 | A transfer keeps what has arrived when it is cut, either end is killed, or the train changes depot, so a link that comes and goes still finishes. | promises 3; long-gaps; protocol | A train that never gets one page, shard (3 to 7 MB) or huge record in one stay "makes no progress" (long-gaps; limits). | not checked by this tool |
| D26 | Nobody starves or falls silent on a depot's full link, and neither waiting nor load causes a compacted transfer. `--catch-up exact` never takes one. | README; depot-link; long-gaps | The depot "can be wrong", and lagging streams can fall silent (limits). | held, 2,946 checks (`exact` only) |
| D27 | Any depot lists every replica that any depot has met, with a standing that is true within 10 s, and forgets none at a restart. | fleet-view | Not with long chains, depots of 0.1.0, the last seconds before a crash, or over 10,000 names (limits). | held, 174 checks (at rest only) |

## Disks, and staying up

| id | promise | where | how the documents weaken it | result at 0b2edc2 |
|---|---|---|---|---|
| D28 | A replica stops only when it is told to or an fsync fails, and starts again from whatever a crash has left. | architecture, Threads; disk-faults; promises 5 | A sector that cannot be read stops it, again and again. So do a failed repack or snapshot, and 700 uploads (limits). | **broken** in 7 runs: one refused read stops it, and `no-free-inodes-prevent-start`. Held without those two faults |
| D29 | Damage to the log or the store is found, by a read or by the scrub, and is mended without an operator. Damage to the store alone loses no write. What is set aside is kept until all that it held is back. | disk-faults; promises 1 | See B15 and B21. | held, 4,768 checks (for the loss of writes only) |
| D30 | Replicas that hold the same writes and show different records are reported, and there are no false alarms. | disk-faults | A pass takes nine days or more. | held, 128,201 checks (no false alarm) |
| D31 | A log keeps its own writes until a peer has them, a neighbour's until a depot has them, and all that the store has not flushed, whatever their age and however full the disk. | promises 1; protocol; neighbours | Writes that are in doubt are kept only while there is room. Not once `--neighbour` is removed (neighbours; limits). | held, 5,105 checks (its own writes only) |
| D32 | A backup is of one instant, `verify` tells whether it is whole, and a replica that is restored from it catches up. An export can be imported. | runbook; api | An import drops tags and conflicts. | held, 20 checks (restoring only) |
| D33 | Memory and disk are bounded: all that grows has a bound, and a record larger than the heap costs only time. | architecture, invariant 8; limits | Not the tombstones of `latest` writes, the lineage, uploads or lagging live streams (limits). | not checked by this tool |
| D34 | No request can stop a replica, and a slow client or a long read holds up no write. Each refusal names its limit. | limits; SECURITY.md; api | A `keep` write to a very wide record holds up others for seconds, and a flood makes everybody late (limits). | not checked by this tool |
| D35 | This release opens the folders and backups of 0.1.0 and links with it, with equal exports and digests. What an old release would misread, it refuses. | upgrades; runbook | There is no way back once tombstones have been reclaimed. | not checked by this tool |

## Security, and clients

| id | promise | where | how the documents weaken it | result at 0b2edc2 |
|---|---|---|---|---|
| D36 | A replica does not listen beyond loopback without both TLS and tokens, unless it is told `--insecure`. | SECURITY.md; security | Without `--http-tls`, tokens cross the network in the clear. | not checked by this tool |
| D37 | Only a valid certificate of the fleet's authority opens a link, and only under its own name. No frame is sent or read before it has passed. | security | A member is trusted wholly, and can write under any name. | not checked by this tool |
| D38 | A revocation reaches every linked replica, ends open links within seconds, survives restarts and is never undone. Only the authority can revoke. | security; runbook | It "holds only where it has arrived", and a wiped depot with an old list forgets it. | not checked by this tool |
| D39 | Replicas of different fleets refuse each other. A neighbour is never taken for a depot, and `--isolated` neither dials nor accepts. | security; runbook | With neither TLS nor `--fleet`, a depot with the same settings, or the same name and address, is let in. | not checked by this tool |
| D40 | No client exceeds its token (`read`, `write`, `admin`), and none without one reads or writes a record. A withdrawn token stops working, open feeds and waiting requests included. A ticket opens only event streams, on one replica, for 60 s. | SECURITY.md; security; runbook | Tokens are not tied to collections. | not checked by this tool |
| D41 | Without tokens, a web page of another site can neither read nor write, by its origin or by DNS rebinding. | security | | not checked by this tool |
| D42 | Bad bytes from a peer or a client cost only that connection. | promises, Strangers; protocol; security | | not checked by this tool |
| D43 | The clients never send a write twice, say `NotSent` only if nothing was sent, and resume a feed without a gap or else report a `reset`. The command line's exit codes mean what api.md says. | client-js/README.md; api | A browser cannot tell `NotSent`. Integers beyond 2^53 lose precision in JavaScript. | not checked by this tool |

## Added since

A second reading of the brief and the documents at 0b2edc2 found these missing above. D44 to D50 say exactly what the checker's newer faults are judged by, and some of them
come from the rules that were decided after that commit (see the changelog). The last column is from [the runs of 5 January 2027](2027-01-05.md).

| id | promise | where | how the documents weaken it | result at 0b2edc2 |
|---|---|---|---|---|
| D44 | A replica whose disk is damaged never denies a write that it has confirmed. It shows it, or refuses the read, or says `restoring`, until an operator accepts the loss. | brief, promise 1; disk-faults, "Every case is logged" | Zeros in the last sector drop commits "without a word" (disk-faults). | **broken** |
| D45 | The runbook's ways to retire a train and to replace a depot lose no confirmed write, under load too. Once `status --until-synced` passes, another depot has all that the replica held when it began. | runbook; the rule on `--until-synced` | A train's count leaves out what it carries for others (runbook). | **broken** |
| D46 | A wall clock that is wrong for a while does not change which of two `latest` writes wins, in a record that it never wrote to. | api, "The newest wins" | "One wall clock that is far ahead makes later times wrong" (api). | **broken** |
| D47 | A log keeps each write for its retention, counted from its arrival, whatever the wall clock says. | brief, paragraph 1; runbook, Sizing; protocol | Not beyond `--log-max-size`, on a full disk, after damage, or below a snapshot that it has installed. | **broken** |
| D48 | A depot that is cut off from all its fellows is not `current`, whoever dials whom, and nor are its trains. | brief, promise 3; the rule on cut-off depots | A train may be, "for as long as it likes" (promises 3). | **broken** |
| D49 | A replica is not `current` until it holds what each depot held when their link came up, whichever links come and go, and across a restart. | brief, promise 3; the rule on backlogs | Not if that depot has lost those writes, or is retired. | held, but broken at 7f81a4a, before W3 was mended |
| D50 | An operator can always end a wait for writes that are gone, and needs to only if they are. | runbook; the rule on `accept-loss` | | there is no such command |
| D51 | Certificates and tokens are changed with no restart and no link dropped. Files that do not fit together leave the last good set in force. A removed authority opens no link. | security; runbook | | not checked by this tool |
| D52 | A data folder serves one replica and one process. A start on another's folder, or on one in use, is refused and changes nothing. | disk-faults; runbook | | not checked by this tool |
| D53 | `export` and `backup` replace a file only with `--overwrite`, and then only by a whole one. An export that was cut short never passes for whole. | api, From the shell; runbook | | not checked by this tool |
| D54 | A replica that is merely away pins nothing: a log is cut soon after its retention, and an abandoned catch-up's lease ends. | protocol, Retention | A depot keeps what no other depot has for twice as long, and a lease can be renewed for ever (limits). | not checked by this tool |
| D55 | The clients' `resolve`, `update` and conditional calls, and the pages that use them, replace only values that their caller was shown. | api; client-js/README.md | | not checked by this tool |
| D56 | An index's definition reaches every replica, and an index that is damaged, deleted or out of step builds itself again. | queries | | not checked by this tool |

## What is aimed at the rest

`check-history` cannot decide these. Names with underscores are scenarios of `audit/run`, those with hyphens are reproducers, and the others are tests of the suite.
Only the first two kinds use real processes and share no code with the product, other than the stand-in trains.

| id | aimed at it | what they leave out |
|---|---|---|
| B8 | `retention`, `faults_in_a_large_snapshot`, `depot_lost_with_a_trains_writes`; `depot-refuses-a-trains-only-copies`, `train-behind-its-neighbours-cutoff-never-converges` | |
| B9 | `retention`, `log_over_its_size`, `abandoned_catch_up`; `TruncationRaceTest` | Logs of 10 s or 1 MB are cut beside deltas in `check-history` too, where a hole would break B4 and B6, but it cannot tell whether they met. |
| B10 | `check-history --with storm`; `upload-storm-kills-depot 700 2048`, `handshake-storm-never-ends`; `a_queue_at_the_depot` | The many trains are stand-ins. No 700 real ones fit on one machine. |
| B17 | `wiped-train-drowns-in-lineage`, `replaced-train-never-links-to-an-old-fleet`, `made-up-clocks-end-all-links-for-ever`; `BoundsTest` | |
| D24 | `side_by_side_in_a_tunnel`, `yard_within_the_retention`; `a-restart-elsewhere-parts-two-neighbours` | |
| D25 | `interrupted_snapshots`, `compacted_through_kills`, `snapshot_from_depot_to_depot`, `a_train_that_never_stays`; `prepared-transfer-stuck-between-tunnels`, `interrupted-snapshot-starts-over-for-ever` | |
| D33 | `large_records`, `a_gigabyte_in_one_record`; `one-peer-fills-a-depots-heap`, `index-on-long-arrays-runs-out-of-memory`, `stale-lease-fills-depots-disk` | Nothing runs for days. |
| D34 | `bad_input_and_limits`, `stalls`, `greedy_queries`; `writes-to-a-huge-record-hold-up-all-others`, `slow-patterns-starve-long-reads` | |
| D35 | `mixed_fleet`; `OldFoldersTest`, `OldLinksTest` | |
| D36 | `settings` | |
| D37 | `certificates_and_tokens`, `handshakes` | |
| D38 | `certificates_and_tokens`; `stolen-train-delays-its-revocation`; `RevocationTest` | Only the last has a list pass down links and outlast a restart. |
| D39 | `another_fleet`, `undoing_a_mistake`, `a_train_that_lists_no_depot`; `stolen-train-names-depots-apart` | |
| D40 | `certificates_and_tokens`, `rotation`; `revoked-key-collects-admin-token`; `SecurityTest`, `BrowsersTest` | Only the last two try tickets and open feeds. |
| D41 | `certificates_and_tokens` (origins), `undoing_a_mistake` (rebinding); `BrowsersTest` | |
| D42 | `awkward_clients`, `json_grammar`; `misordered-block-keeps-trains-behind`, `one-stamp-stops-all-writes-for-ever`; the fuzz tests | |
| D43 | `shell_commands`; `browser-saves-an-update-twice`, `proxys-error-passes-for-a-refusal`, `refused-write-exits-as-saved` | |
| D51 | `rotation`; `removed-authority-keeps-its-links` | |
| D52 | `settings`; `second-process-cuts-a-live-log` | |
| D53 | `export-is-renamed-before-it-is-on-disk`, `overlapping-backups-leave-an-empty-file`, `export-behind-a-proxy-is-cut-short` | |
| D54 | `retention`, `abandoned_catch_up`, `depot_without_other_depots`; `stale-lease-fills-depots-disk` | |
| D55 | `resolve-destroys-an-unseen-value`, `java-condition-vanishes-without-an-etag`, `crew-page-overwrites-a-logged-defect` | |
| D56 | `indexes_with_spoiled_files`, `indexes_through_snapshots` | |

## The runs

    audit/history/check-history --seed N --seconds S [options]      # from a product checkout, as root; --help lists the faults

It runs 3 depots and 6 trains (unless `--trains` says otherwise), five of which have neighbours, each on an ext4 file system of its own. The ordinary faults are kills, power cuts, pauses, cut and slow links,
full disks, spoilt derived files, and trains' wiped, old and restored disks. `--with` adds those behind the known limits. The top of `history_oracle.py` says how a history is judged.
Since these runs it has been changed for the new rules on restoring (see the changelog), and a second reader then narrowed the change. It accepts a 503 from a restoring replica whose disk has had a fault, and reports two cases apart from B19:
a record that was put there since, which promise 3 wants served, and a rolled-back image that is still offline, which nothing can detect and no fault of its own makes yet. It does not check that the first *is* served.
At this commit B19 breaks nearly whenever a disk is lost, and B20 and D18 now and then, so use `--tolerate B19,B20,D18` to see whether the rest holds.

A seed fixes the layout and the faults that are drawn, but not the timing. Faults were added to the checker as these runs went on, so a seed now draws other faults than it did.
It cannot see a write vanish from a damaged log before any peer had it, so `last-sector` passes. Nor have `uploads` and `dead-peer` broken anything at this size.
The faults that were added afterwards (`cut-log`, `runbook`, `clock-behind`, `clock-ahead` and `storm`) and D44 mend the first of those and the second. A 503 for a request that needs a damaged part of the store is reported apart from B12 and B14. The checker asks RocksDB which keys of the table it has made unreadable, and any other refusal breaks the promise.
Later runs are in [journal/checks](.).
Every run that was judged until then is here. In all: 34 runs, 918,421 recorded writes, 836,553 reads, 5.8 million feed events, 1069 stops (299 of them power cuts), 559 pauses and 494 snapshots.
`--spoil` changes a real history in 23 ways, as bugs would have. On seed 126 all 23 were caught, each under the promise that it was aimed at.

| seed | seconds | options | writes | reads | stops / full disks / lost disks / damage / IO errors | snapshots | broken |
|---|---|---|---|---|---|---|---|
| 1 | 50 |  | 10,989 | 12,498 | 4 / 0 / 1 / 0 / 0 | 6 | B19 |
| 101 | 150 | `--round 50 --with depot-disk,flap --every 1.5` | 23,126 | 23,342 | 27 / 9 / 3 / 0 / 0 | 24 | B19 |
| 102 | 150 | `--round 50 --with known --without peerless-depot,many-disks --every 1.5` | 31,737 | 22,028 | 19 / 6 / 1 / 3 / 2 | 28 | B19 D18 D28 |
| 103 | 150 | `--round 75 --every 1` | 22,536 | 22,546 | 33 / 9 / 3 / 0 / 0 | 3 | B19 |
| 104 | 150 | `--round 50 --with damage-store,damage-log,last-sector,depot-disk --every 1.5` | 22,984 | 22,584 | 35 / 6 / 4 / 1 / 0 | 14 | B19 D18 |
| 105 | 150 | `--round 50 --with known --every 1.5` | 47,330 | 31,289 | 35 / 10 / 5 / 6 / 4 | 11 | B7 B12 B19 D28. B6 and D19 were false alarms: the checker had not finished reading its feeds. |
| 106 | 150 | `--round 50 --with depot-disk,many-disks --every 1` | 26,913 | 31,618 | 42 / 9 / 9 / 0 / 0 | 11 | B19 |
| 107 | 160 | `--round 80 --with depot-disk,flap,uploads --every 1.5 --retention 60` | 40,802 | 26,422 | 33 / 12 / 2 / 0 / 0 | 0 | B19 |
| 108 | 150 | `--round 30 --with eio,fsync --every 1` | 30,617 | 30,756 | 44 / 13 / 4 / 0 / 11 | 16 | B12 B19 D28 |
| 109 | 150 | `--round 50 --with depot-disk --without slow,restart,backup --every 1 --retention 10` | 28,767 | 27,961 | 42 / 16 / 3 / 0 / 0 | 59 | B19 |
| 110 | 150 | `--round 50 --with damage-store,damage-log,depot-disk --without wipe,old,backup --every 1` | 27,617 | 25,769 | 44 / 12 / 0 / 4 / 0 | 1 | B19 D18 |
| 111 | 150 | `--round 50 --with depot-disk,flap --every 0.7 --retention 10 --reclaim-after 10 --trains 5` | 27,690 | 24,761 | 44 / 10 / 4 / 0 / 0 | 12 | B19. D3 was a false alarm: for a depot, a train counts as a peer. |
| 112 | 150 | `--round 50 --with known --without uploads,many-disks --every 1 --trains 5` | 29,889 | 28,059 | 24 / 6 / 2 / 1 / 11 | 3 | B19 D18. D3 was a false alarm, likewise. |
| 113 | 150 | `--round 75 --with depot-disk,flap --every 1 --trains 5 --load 3 --retention 15` | 45,637 | 22,541 | 30 / 7 / 2 / 0 / 0 | 15 | B19 |
| 114 | 150 | `--round 50 --with damage-store,damage-log,last-sector,depot-disk,many-disks --without wipe,backup,slow,restart,partition --every 0.8 --trains 5` | 22,640 | 23,129 | 50 / 9 / 3 / 8 / 0 | 26 | B12 B19 |
| 115 | 150 | `--round 50 --with depot-disk,flap --every 1.2 --trains 5 --flood 10000` | 25,726 | 27,325 | 35 / 5 / 3 / 0 / 0 | 19 | B19 D18 |
| 117 | 150 | `--round 75 --with depot-disk --every 1.2 --trains 5 --flood 20000 --retention 60` | 22,918 | 23,837 | 28 / 8 / 3 / 0 / 0 | 21 | B19 B20 D18 |
| 119 | 160 | `--round 80 --with depot-disk --mostly tunnel --every 2 --trains 5 --retention 10` | 34,876 | 29,407 | 15 / 53 / 2 / 0 / 0 | 23 | B19 D18 |
| 121 | 160 | `--round 40 --with depot-disk,many-disks --mostly wipe,old,backup --every 2 --trains 5 --retention 10` | 36,789 | 34,873 | 43 / 6 / 28 / 0 / 0 | 50 | B19 |
| 123 | 160 | `--round 40 --with depot-disk,damage-store --mostly damage-store,full --every 2 --trains 5` | 37,871 | 35,515 | 23 / 50 / 0 / 3 / 0 | 9 | B12 B19 |
| 125 | 120 | `--round 40 --with depot-disk,no-inodes --mostly no-inodes,flicker --every 1.5 --trains 5 --retention 10` | 30,419 | 28,308 | 16 / 272 / 2 / 0 / 0 | 20 | B19 D28 |
| 126 | 40 | `--round 40 --trains 5 --retention 10` | 7,875 | 8,180 | 9 / 0 / 1 / 0 / 0 | 1 | B19 D18 |
| 127 | 120 | `--round 40 --with known --without peerless-depot,dead-peer --mostly eio,fsync --every 1.5 --trains 5 --retention 10` | 10,634 | 33,697 | 73 / 3 / 1 / 2 / 8 | 5 | B12 B19 D28. It never came to rest, since the checker forgot to give a depot its inodes back. |
| 129 | 120 | `--round 40 --with known --mostly damage-log,last-sector,old --every 2 --trains 5` | 24,041 | 22,849 | 40 / 16 / 16 / 14 / 0 | 16 | B19 |
| 131 | 120 | `--round 60 --with depot-disk,uploads,flap --mostly flap,slow --every 2 --trains 8 --retention 60` | 27,354 | 22,388 | 14 / 20 / 2 / 0 / 0 | 14 | B19 B20 |
| 133 | 100 | `--round 50 --with dead-peer,damage-log --mostly damage-log,restart --every 2 --trains 5 --retention 200` | 21,773 | 19,125 | 24 / 34 / 0 / 2 / 0 | 0 | B19 |
| 135 | 120 | `--round 60 --with depot-disk --mostly tunnel --every 1 --trains 5 --flood 5000 --retention 10` | 21,280 | 20,871 | 32 / 27 / 1 / 0 / 0 | 10 | none |
| 137 | 120 | `--round 40 --with known --without peerless-depot,dead-peer --mostly eio,fsync --every 1.5 --trains 5 --retention 10` | 23,803 | 22,300 | 31 / 43 / 2 / 2 / 25 | 9 | B12 B19 D18 D28 |
| 139 | 120 |  | 24,858 | 22,633 | 28 / 39 / 1 / 0 / 0 | 5 | B19 |
| 141 | 150 | `--round 50 --with known --mostly wipe,old --without damage-log,last-sector,damage-store,eio,fsync,no-inodes,many-disks --every 2 --trains 5` | 40,925 | 29,445 | 32 / 57 / 6 / 0 / 0 | 24 | B19 B20 |
| 142 | 75 | `--round 25 --with peerless-depot,depot-disk,last-sector --mostly wipe,last-sector --trains 5 --retention 10` | 17,071 | 17,198 | 15 / 4 / 0 / 6 / 0 | 3 | none |
| 143 | 150 | `--round 50 --without wipe,old,backup --every 1 --trains 5` | 27,144 | 24,217 | 51 / 61 / 0 / 0 / 0 | 8 | D18 |
| 145 | 120 | `--round 40 --with known --trains 5 --every 1` | 23,117 | 21,054 | 36 / 55 / 7 / 1 / 4 | 7 | B11 B12 B19 B20 D28 |
| 147 | 100 | `--round 50 --with depot-disk,flap --mostly tunnel --every 1.5 --retention 10 --reclaim-after 10 --trains 5` | 20,673 | 18,028 | 18 / 24 / 1 / 0 / 0 | 21 | B19 |

## Notes on later changes

The rows above are as they were saved, and are what is checked.

- **B14.** The 413 now needs a list of replaced values that takes over an eighth of the heap when packed (C26). A `latest` write to a damaged record now gets 503 too, while some stamp is over a minute ahead, since no stamp is right for it (W13).
- **D34.** A write to a very wide record now holds up others only while it is packed and logged (C28).
- **D46.** No rule can keep this where a depot has heard only one other clock, or most clocks are wrong alike (W13).
