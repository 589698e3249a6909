# The check of 6 January 2027

Someone who wrote none of the product's code held it against [the list of promises](../../audit/history/PROMISES.md), on 9c58d54e, and on c339a2a8 and 2c3eb0d0 as mends landed.
Every replica was a process of its own, on eight cores that other work shared. The load is that of the whole machine of 32, at a run's start and end. Every run is here, the failed ones too.

**In short.** No run lost a write that was bound to survive, and every run ended with identical data. Two new bugs gave wrong answers: one is open at 2c3eb0d0 (finding 1), and one is mended (finding 2).
Damage to a store still refuses too much (findings 3 and 4), and the storm missed its minute once in two runs (finding 5). Eight or nine processes with small data say little about the promises on load.

## The histories

    audit/history/check-history --seed N OPTIONS

| seed | commit | options | load | writes | stops / power cuts | broken |
|---|---|---|---|---|---|---|
| 7101 | 9c58d54e | `--with known` | 4–46 | 34,658 | 26 / 6 | none |
| 7102 | 9c58d54e | `--with known` | 46–112 | 34,543 | 36 / 11 | none |
| 7103 | 9c58d54e | `--with known` | 112–140 | 33,865 | 37 / 12 | none |
| 7104 | 9c58d54e | `--seconds 150 --with depot-disk --mostly power,trap --every 1` | 140–128 | 22,524 | 81 / 69 | none |
| 7105 | 9c58d54e | `--with known` | 128–111 | 23,843 | 29 / 4 | none |
| 7106 | 9c58d54e | `--with known` | 111–128 | 23,425 | 34 / 9 | none |
| 7107 | 9c58d54e | `--with known` | 128–130 | 46,595 | 31 / 10 | D23. Finding 6 |
| 7108 | c339a2a8 | `--with known --mostly damage-log,last-sector,cut-log,damage-store,wipe,old --trains 5` | 159–87 | 20,133 | 39 / 9 | B12. Finding 3 |
| 7109 | c339a2a8 | `--with known --mostly power,trap --flood 8000 --trains 5` | 87–79 | 21,643 | 46 / 36 | none |
| 7110 | c339a2a8 | `--seconds 40 --with storm --without wipe,old,backup` | 84–74 | 20,259 | 8 / 4 | B10. Finding 5 |
| 7110 | 2c3eb0d0 | the same, with none of this check's other runs beside it | 118–51 | 13,748 | 8 / 4 | none |
| 7111 | 2c3eb0d0 | `--with known --mostly damage-store,damage-log --trains 5` | 74–121 | 19,202 | 37 / 1 | none |
| 7112 | 2c3eb0d0 | `--with known` | 121–118 | 35,498 | 33 / 11 | B12 B14. Findings 3 and 4 |

## What that oracle cannot see, and a second one

- After damage, it takes a write to have seen nothing for the rest of the round. That hid finding 1.
- No write has an `Idempotency-Key` or is sent again. That hid finding 2.
- It lets a `keep` write drop any value that its replica may have held, though it may replace only the shown one, its own, and those that it names.
- It holds only compacted transfers against B7, and not whole snapshots. It accepts every `reset` of a feed, and every 503 to `wait_for`.
- It compares counts and sorted queries only at rest, and does not look for half a batch at the replica that took it. No link has TLS, and the power never fails everywhere at once.

So a second checker, `audit/history/check-exactly`, was written. It shares the fleet and the faults, but neither the clients nor the oracle. Every write has a key and is sent until it is answered, so every tick must be accounted for.
Twenty writers each own twelve records, and move between replicas with `wait_for`, so any scan, sorted query or count of them must equal the state after some number of their writes. Other records are contended with `If-Match`, so that it is known exactly which conflicts must be left.
A disk is replaced only after `--until-synced`, and a *blackout* cuts the power of every replica that no other fault has.

| seed | commit | besides the ordinary faults | load | writes | stops / power cuts | broken |
|---|---|---|---|---|---|---|
| 7201 | 9c58d54e | | 67–147 | 7,173 | 15 / 7 | D1. A false alarm: it compared a long value with its abbreviation |
| 7202 | 9c58d54e | TLS, 6 blackouts, an hour's retention, `exact`, no full disks. No snapshot or `reset` is allowed | 130–139 | 15,477 | 55 / 48 | none |
| 7203 | 9c58d54e | 2 wipes and a backup restored | 139–160 | 22,820 | 23 / 16 | none |
| 7204 | 9c58d54e | 21 wrong clocks | 160–163 | 26,263 | 28 / 10 | none |
| 7205 | 9c58d54e | failed fsyncs and reads, damaged stores | 163–176 | 22,369 | 19 / 6 | D44. A false alarm: it took its bound after the read. The three of ten that were examined overlapped their writes |
| 7206 | c339a2a8 | the same | 166–159 | 23,782 | 29 / 11 | D1, D14 and D16 by finding 1, and D43 by finding 2 |
| 7207 | c339a2a8 | `--spoil` drops a record from 1% of answers | 79–75 | 4,643 | 3 / 1 | it failed, as it must |
| 7208 | c339a2a8 | TLS, 4 blackouts, 2 wipes, 4 old disks | 75–84 | 23,704 | 45 / 33 | none |
| 7209 | 2c3eb0d0 | 6 blackouts, failed fsyncs | 70–102 | 11,906 | 53 / 48 | none |
| 7210 | 2c3eb0d0 | 92 full disks, failed fsyncs | 102–151 | 17,262 | 17 / 4 | none |

## Findings

1. **A delete or a put that is saved while a damaged store is refilled replaces nothing** (B18, D1, D14). One bad block makes a replica give up its store. If its log is not complete, `keep` writes are then prepared against an empty store.
   A delete of a sound record, which that replica wrote and had just shown, gets 200, and the record comes back. A put leaves the old fields in the body, and the old value as a conflict, everywhere.
   In 7206 it hit a request that was sent while the replica was `current`. `delete-during-a-store-refill-is-undone` showed it in three runs of three, and passes with `control`. **Open at 2c3eb0d0.**
2. **A failed fsync made a replica forget its idempotency keys** (D43). `ReceiptFile` deleted its file after any IO error, so a write that was resent after the restart was saved again, over a later one.
   `failed-fsync-forgets-every-key` showed it twice on 9c58d54e, and passes with `control`. It passes on 2c3eb0d0, which has the mend of W11.
3. **Damage to a table's properties block refuses reads of sound records** (B12). In 7108 it refused scans outside the table's keys, which is W2.
   In 7112, with W2's mend, 16 bad bytes cost a depot 30 of the 59 records that were asked for, and the oracle allows half. They lay within that table's range of keys, which was nearly all, and refusals of writes went on for 4.5 s. **Open,** and seen once.
4. **Four `latest` writes got 503 with room on the disk** (B14), beside that table and during a spell of refused reads, 30 to 45 s after another replica's clock had been a day ahead. The list's note on B14 describes this, but the saved promise forbids it. **Open.**
5. **The storm's uploads were not over a minute after healing** (B10): 20 of 175 stand-ins were left, while another fleet of this check shared the cores. The depot lived, and the fleet converged.
   The seed passed on a later commit without that fleet. Load is the likely cause, and is not a proved one.
6. **A gap in the checker's operator** (D23). `cut-log` destroyed a write that was logged but had not been answered. The train waited for it, as the rule on restoring wants, and named `accept-loss`.
   The operator runs that only for tags which a client has seen, so it never did. The same case was set up by hand, and `accept-loss` ended the wait at once. A change for this was [judged less strict, and undone](../changed-tests.md#from-9c58d54e-on).

## The scenarios and the reproducers

All on 9c58d54e. 32 scenarios of `audit/run` (seed 7120, with 85565ec as the previous release) and 12 reproducers were chosen for the promises that no history decides. **All passed,** and they are named below.

`audit/known/run` ran 20 scripts, and 18 failed as expected. C40's **passed, before its mend**, so it does not show that bug reliably. One of S1's missed its case, as it was given no older release. S16 has no script.
W2, W11, W17 and C40 have had mends since, and their scripts were not run again. W3's still fails on 2c3eb0d0.

## A verdict for each promise

"Known" means that a script of `audit/known` broke it on 9c58d54e, though the random runs may not have.

| ids | verdict |
|---|---|
| B3 B4 B5 B6 B16 B22 D2 D3 D4 D5 D6 D7 D8 D9 D10 D11 D12 D17 D18 D19 D20 D21 D22 D26 D27 D28 D30 D31 D32 D44 D45 D47 D48 D50 | held in the histories. D28 is also C40's, whose script passed |
| B18 D1 D14 | **broken:** finding 1. D16 failed in that run only because it showed the same records |
| D16 | otherwise held, for the few kinds of selector that these runs send. `greedy_queries` and two scenarios on indexes passed |
| B1 B2 B21 | held in the histories. **Broken, known:** L17, S1 |
| B7 | held, with no snapshot at all in 7202. A slow link's compacted transfer still departs from it by design (`compacted_through_kills`) |
| B8 | held in `retention`, `faults_in_a_large_snapshot` and `depot_lost_with_a_trains_writes`. **Broken, known:** L12 |
| B9 | held in `retention`, `log_over_its_size` and `abandoned_catch_up` |
| B10 | **broken** in one storm of two: finding 5. `a_queue_at_the_depot` passed. Nothing ran with 700 trains |
| B11 D49 | held in the histories. **Broken, known:** W3, W17 |
| B12 | **broken:** finding 3, and W2 |
| B13 B15 D15 | held in the histories. **Broken, known:** L17, S1, S15, S19, W14, W17 |
| B14 | **broken:** finding 4. Known: C26 |
| B17 | held: newest maps of 8 entries for 8 replicas after up to 55 stops, and `wiped-train-drowns-in-lineage`. **Broken, known:** S19 |
| B19 B20 | held in the histories, but for the exception that the oracle allows (once, in 7111). **Broken, known:** W16, W22 |
| D13 D46 | held in the histories. **Broken, known:** W13 |
| D23 | failed in 7107: finding 6. **Broken, known:** C31, C39 |
| D24 | held in `side_by_side_in_a_tunnel` and `yard_within_the_retention` |
| D25 | held in `interrupted_snapshots`, `interrupted_whole_snapshots`, `compacted_through_kills` and `a_train_that_never_stays` |
| D29 | held in the histories, for the loss of writes, and in `flipped_bits_and_backups`. **Broken, known:** W14 |
| D33 D34 | held in `large_records`, `bad_input_and_limits`, `stalls`, `greedy_queries` and `stale-lease-fills-depots-disk`. Nothing ran for days |
| D35 | held in `mixed_fleet`, against 85565ec. **Not checked against 0.1.0** |
| D36 D52 | held in `settings` and `second-process-cuts-a-live-log` |
| D37 D38 D40 D41 D51 | held in `certificates_and_tokens`, `handshakes`, `rotation`, `undoing_a_mistake`, `removed-authority-keeps-its-links` and `revoked-key-collects-admin-token`. Tickets, open feeds and a list's passing down links were not tried |
| D39 | held in `another_fleet`, `undoing_a_mistake` and `a_train_that_lists_no_depot` |
| D42 | held in `awkward_clients`, `json_grammar` and `handshakes`. No established link was spoilt |
| D43 | **broken** by finding 2 and W11, and held in 7209 and 7210 after their mend. `shell_commands`, `proxys-error-passes-for-a-refusal` and `refused-write-exits-as-saved` passed. No browser was used |
| D53 | held in `export-is-renamed-before-it-is-on-disk`, `overlapping-backups-leave-an-empty-file` and `export-behind-a-proxy-is-cut-short` |
| D54 | held in `retention`, `abandoned_catch_up`, `depot_without_other_depots` and `interrupted_whole_snapshots` |
| D55 | held in `resolve-destroys-an-unseen-value` and `java-condition-vanishes-without-an-etag` |
| D56 | held in `indexes_with_spoiled_files` and `indexes_through_snapshots` |

The other scenario was `trains_in_the_view` (D27).

## Leads that there was no time for

- Finding 1 should also show on a wiped or old disk, where a `keep` delete is answered with 200 while the replica is `restoring`. `check-exactly` avoids that case, since its writers wait for their last tag there.
- Power cuts here drop what was not synced on ext4, but tear no sector. No history has replicas of two releases.
