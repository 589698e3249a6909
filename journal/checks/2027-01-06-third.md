# The third check of 6 January 2027

Someone who wrote none of the product's code held 5b4c47cd against [the list of promises](../../audit/history/PROMISES.md). Every replica was a process of its own, on eight cores that other work shared.
The load is that of the whole machine of 32, at a run's start and end. Every run is here, the failed ones too, and no seed was run twice.

**In short.** No random run lost a write that was bound to survive, and every one ended with identical data. There are **two new bugs**: one flipped bit on a link without TLS can give wrong answers (finding 1),
and a train says `current` at a depot that says `catching-up` (finding 2). **Only one of the seven runs with the known faults broke nothing** (findings 3 and 4), the storm missed its minute (finding 5),
and all 28 scripts of the 19 open bugs still fail. Five to nine processes with small data say little about the promises on load.

## The histories

    audit/history/check-history --seed N OPTIONS

| seed | options | load | writes | stops / power cuts | broken |
|---|---|---|---|---|---|
| 8101 | `--with known` | 6–57 | 33,687 | 33 / 11 | D23 B14-refill |
| 8102 | `--with known` | 81–94 | 10,297 | 12 / 4 | B14 D23 |
| 8103 | `--with known --mostly damage-log,last-sector,cut-log,damage-store,wipe,old --trains 5` | 94–112 | 22,804 | 42 / 4 | B14 D23 B14-refill |
| 8104 | `--with known --mostly power,trap,runbook,clock-ahead,clock-behind` | 213–117 | 23,056 | 37 / 24 | none |
| 8105 | `--with known --without dead-peer` | 117–167 | 30,180 | 31 / 13 | B14 |
| 8106 | `--with known --without dead-peer --mostly damage-log,cut-log,damage-store,wipe,old,runbook --trains 5` | 122–141 | 19,099 | 33 / 9 | B14 D7 B14-refill |
| 8107 | `--with depot-disk,flap --mostly tunnel --flood 5000 --retention 10 --trains 5` | 127–150 | 20,452 | 25 / 11 | none |
| 8108 | `--with known` | 150–80 | 13,045 | 8 / 2 | D23 |
| 8110 | `--seconds 40 --with storm --without wipe,old,backup` | 167–122 | 18,292 | 7 / 0 | B10 |

8105 and 8106 list no dead address, to see whether finding 4 hid another cause of D23. They showed none.

    audit/history/check-exactly --seed N OPTIONS

| seed | options | load | writes | stops / power cuts | broken |
|---|---|---|---|---|---|
| 8201 | `--with damage-store,wipe,old,fsync --mostly damage-store,full,blackout --every 2 --without flap` | 57–81 | 16,916 | 36 / 26 | none. Its summary counts no damage and no lost disk |
| 8202 | `--seconds 90 --retention 3600 --without full,flicker --mostly blackout --every 3 --tls` | 112–213 | 11,204 | 28 / 22 | none, and no snapshot |
| 8203 | `--with fsync,eio,no-inodes,wipe,backup,clock-ahead,clock-behind --mostly fsync,full,blackout --every 2` | 141–127 | 15,440 | 50 / 35 | none |

## A third checker, for what those leave out

It has two depots and three trains, of which two are neighbours, and logs of 10 s. They are killed, paused, cut off and put on slow links that come and go. Each writes numbers into a ring of records, so that any scan, indexed query or export has one right shape.
Beside that it runs `put`, `export`, `backup`, `verify` and a second `serve` against replicas that are being killed, spoils index files, and sends bad bytes to both ports. Its modes add:

- **tls:** HTTPS and tokens. Calls beyond a token or a ticket. Tokens that are added, spoilt, and withdrawn under open feeds, live queries and waiting reads. Keys that are rotated, and one that is revoked at one depot, whose file is then put back.
- **plain:** other sites' origins and hosts. This mode and tls have a depot of another fleet dialling in.
- **noise:** relays flip, drop, repeat and insert bytes on established links.
- **mixed:** three of the five run release 0.1.0, and are upgraded under load. It runs no commands, and has no neighbours or indexes.

| seed | mode | load | writes | kills | broken |
|---|---|---|---|---|---|
| 8301 | noise, 78 spoilt reads of a link | 48–43 | 30,120 | 4 | none |
| 8302 | tls, logs of 1 MB | 45–85 | 47,920 | 9 | D40 and D51, by two checks that were wrong. See below |
| 8303 | mixed, logs of 1 MB | 85–95 | 50,480 | 8 | none |
| 8304 | noise, 593 spoilt reads | 95–119 | 49,280 | 9 | B12 D42 D11, and the same wrong records under D53 and D56. Finding 1 |
| 8305 | tls, logs of 1 MB | 114–155 | 38,520 | 10 | none |
| 8306 | plain, logs of 1 MB | 118–149 | 47,640 | 8 | none |
| 8307 | tls, with 8304's rate of noise: 697 spoilt reads | 149–86 | 46,500 | 7 | none |
| 8308 | plain, with a record dropped from 2% of answers | 86–90 | | | it failed, as it must |

**Two checks were changed after 8302, by their author, and nobody else has judged that.** One wanted every link in a status to be up during a rotation, though a train keeps only one of its depots. It now wants those that were up to stay up.
The other wanted streams and waiting reads to be closed within 4 s of their token's withdrawal, a time that nothing promises. It now allows 15 s, and also demands that nothing written after 4 s reaches them. See finding 6.

## Findings

1. **New. On a link without TLS, one flipped bit in a message is believed** (D42). Only blocks and chunks have a checksum. In 8304 sound replicas went `restoring` and wrote their writes again, and reads showed a wrong value or a conflict in records that have one writer.
   `flipped-bit-on-a-plain-link-is-believed` flips one bit in each of three cases, and passes with `control`:
   - In a hash of `CompareWrites`. The train writes its writes again, so **a deleted record comes back** everywhere, and a replaced value stays as a conflict (D14, B18).
   - In an `Ack`. **`wait_for=peer` gets 200,** and `unsent_writes` is 0, for a write that no peer has (D2, D3).
   - In `CommonHeads`. The train takes its disk for old, is still `restoring` after 15 s on a sound link, and refuses reads in its next tunnel (B12).

   The script's first draft did not parse, and its second showed only the last case. A sweep over the frames' bytes then found the bits for the others, and it failed in all three cases in two runs of two. With TLS the same noise did no harm (8307), and real noise must also pass TCP's checksum. **Open.**
2. **New. A train says `current` while its depot says `catching-up` beside a restoring fellow** (D22's second sentence, which the oracle does not test). It lasted 120 s in 8101, and for all 55 s of a trial by hand.
   The depot owes nothing, so it announces no lag, and a train looks only for a lag or `restoring`. In `train-is-current-at-a-depot-that-is-catching-up` a hub loses its disk while a spoke is away.
   The other spoke's train then says `current` and 404 for a write that two depots had confirmed. It does hold all that its depot announced. `control` passes. **Open.**
3. **After damage to a store or a log, writes get 503 though the disk has room** (B14, and D7 beside a full disk), in five of the seven runs with the known faults. It is W34's refusal. **Open, known.**
4. **A depot that lists a dead address stays `restoring` on a new or damaged disk** (D23), in four of the five runs that list one. Each time its status named the address. It is C39. **Open, known.**
5. **The storm's uploads were not over a minute after healing** (B10): 36 of 175 stand-ins were left, at a load of over 120 and beside this check's other runs. The depot lived, and the fleet converged. The first check saw the same.
   Load is the likely cause, and is not a proved one. With no faults and a load of 70, `upload-storm-kills-depot 700 2048` passed: the depot lived, and 700 stand-ins had uploaded 4 MB each after **76 s**.
6. **A read that is waiting outlasts its token.** The runbook says that it ends. It stays until its wait is over, and then gets 401, as 39 did. No record was given out, so D40 held, but it keeps its place among the waiting reads.

## The scenarios and the reproducers

28 scenarios of `audit/run` (seed 8120), `mixed_fleet` against release 0.1.0 (seed 8121) and eight reproducers of mended bugs were chosen for the promises that no history decides. **All passed,** and they are named below.
`audit/known/run` ran 28 scripts, and all failed as expected. One of W24's is a run of the simulator.

## A verdict for each promise

"Known" means that a script of `audit/known` broke it on this commit, though the random runs may not have. "Third" is the checker above.

| ids | verdict |
|---|---|
| B4 B5 B16 B22 D4 D5 D6 D9 D10 D16 D17 D18 D19 D20 D21 D26 D27 D28 D30 D31 D32 D45 D47 D48 | held in the histories |
| B1 B2 B21 | held in the histories. **Broken, known:** L17, S1, S16 |
| B3 | held in the histories. **Broken, known:** L17, S1 |
| B6 | held in the histories. Finding 1 applies a write twice, under a new tag |
| B7 | held in the histories. A slow link's compacted transfer still **departs from it by design** (`compacted_through_kills`) |
| B8 | held in the third, `retention`, `faults_in_a_large_snapshot`, `depot_lost_with_a_trains_writes` and `depot-refuses-a-trains-only-copies`. **Broken, known:** L12 |
| B9 | held in `retention`, `log_over_its_size` and `abandoned_catch_up`, and in the third, which cannot tell whether a cut met a delta |
| B10 | **broken** in the one storm with faults: finding 5. The depot stayed up in both storms, and `a_queue_at_the_depot` passed. The many trains were stand-ins |
| B11 D49 | held in the histories. **Broken, known:** W3, W22, W24 |
| B12 | held in the histories, but for three refusals of damaged rows, which the oracle allows. **Broken:** finding 1. Known: W2 |
| B13 B15 D15 | held in the histories, in 31 s at most. **Broken, known:** L17, S1, S15, S19, W14, C31 |
| B14 D7 | **broken:** finding 3. Known: C26 |
| B17 | held: one entry for each replica after up to 50 stops, and `wiped-train-drowns-in-lineage`. **Broken, known:** S19 |
| B18 D1 D12 D14 | held in the histories. **Broken:** finding 1. Known: W28, W33, W34, S1, S16 |
| B19 B20 | held in the histories, but for seven reads of records that were put there since, which the oracle allows. **Broken, known:** W16, W22, W24 |
| D2 D3 | held in the histories. **Broken:** finding 1 |
| D8 | held in 8201 and 8203, in that no answered write was lost. Only one failing fsync ended a process |
| D11 | held in the histories. **Broken** in 8304: finding 1 |
| D13 D46 | held in the histories. **Broken, known:** W13 |
| D22 | its first sentence held. Its second is **broken:** finding 2 |
| D23 | **broken:** finding 4. Known: C31, C39, W24 |
| D24 | held in the third, `side_by_side_in_a_tunnel` and `yard_within_the_retention` |
| D25 | held in `interrupted_snapshots`, `compacted_through_kills` and `a_train_that_never_stays`. The third saw only that links which come and go did no harm |
| D29 D44 D50 | held in the histories. **Broken, known:** W14 (D29) |
| D33 | held in `large_records` and `stale-lease-fills-depots-disk`, and in the third with heaps of 400 MB. Nothing ran for days. **Broken, known:** S19 |
| D34 | held in the third, `bad_input_and_limits`, `stalls` and `greedy_queries` |
| D35 | held **against 0.1.0**, in 8303 and `mixed_fleet`. Its backups were not tried |
| D36 | held in `settings` |
| D37 D38 | held in the third, `certificates_and_tokens` and `handshakes`. The list passed down the links, and outlasted kills and an older file |
| D39 | held in the third, `another_fleet`, `undoing_a_mistake` and `a_train_that_lists_no_depot` |
| D40 | held in 8305 and 8307, tickets, open feeds and live queries included. See finding 6, and the note on 8302 |
| D41 | held in the third, `certificates_and_tokens` and `undoing_a_mistake` |
| D42 | **broken:** finding 1. It held with TLS, for strangers' bytes, and in `awkward_clients` and `json_grammar` |
| D43 | held for resent requests, for the exit codes of `put` under faults, and in `shell_commands`. The clients' feeds and `NotSent` were **not checked** |
| D51 | held in 8305, 8307, `rotation` and `removed-authority-keeps-its-links`. See the note on 8302 |
| D52 | held in the third, and in `settings` |
| D53 | held in the third, `export-is-renamed-before-it-is-on-disk` and `overlapping-backups-leave-an-empty-file` |
| D54 | held in `retention`, `abandoned_catch_up` and `depot_without_other_depots`. In `stale-lease-fills-depots-disk` a train that kept dialling held a log of 10 s for 121 s, as the limits admit |
| D55 | held in `resolve-destroys-an-unseen-value` and `java-condition-vanishes-without-an-etag`, with no faults. The crews' page was not tried |
| D56 | held in the third, `indexes_with_spoiled_files` and `indexes_through_snapshots` |

## Leads that there was no time for

- Other messages that have no checksum without TLS, such as a heartbeat's wall time, or a map in a snapshot's offer.
- Whether a withdrawn token's waiting reads can keep all 1,024 places for a day (finding 6).
- In 8102 one spoke said `current` beside its only fellow, which was restoring, while the other said `catching-up`. By reading, its link had gone to standby. No wrong answer came of it.
- The storm with faults on quiet cores, and the third checker with power cuts and lost disks.
