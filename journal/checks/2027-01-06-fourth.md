# The fourth check of 6 January 2027

Someone who wrote none of the product's code held it against [the list of promises](../../audit/history/PROMISES.md), while mends went on landing. So each run names its commit: 63e30e2c, ebba3699, 3b900348, b63212d3 and, for two runs of half the length, 465683e0. Every replica was a process of its own.
The load is that of the whole machine of 32 cores, at a run's start and end. Every run is here, the failed ones too. No seed was run twice, and no checker was changed.

**In short.** None of this check's random runs lost a write that was bound to survive or gave a wrong answer, and every one ended with identical data. 29 of the 32 histories with the known faults broke nothing. There were **835 power cuts under load** (490 at 63e30e2c, 13 at ebba3699, 148 at 3b900348, 178 at b63212d3, 6 at 465683e0).
**B12 and B14 broke** by a new bug, of which a little is left (finding 1), and **one storm of two missed its minute** (B10, finding 2). At b63212d3, **D23 and B7 broke** once each, in known ways (findings 4 and 5).
The open bugs of the README still break what they broke. Five to nine processes with small data say little about the promises on load.

An earlier try at this check, at about 3d85ccc4, was cut off by a restart of the machine, and its records are lost. What is remembered: seed 9101 broke D23 (C39), 9102 passed, 9103 found C50,
9106 raised an alarm for which [the oracle was changed](../changed-tests.md), and `check-the-rest` 9301 broke D51, for a cause that is not known (see finding 3).

## The histories

    audit/history/check-history --seed N OPTIONS

**B11, B19, B20 and D18 were not tolerated, and broke in none of these.** Each run checked all four, except that a storm loses no disk, and so checks neither B19 nor B20.

| seed | commit | options | load | writes | stops / power cuts | broken |
|---|---|---|---|---|---|---|
| 9201 | 63e30e2c | `--with known` | 54–87 | 24,796 | 40 / 7 | none |
| 9202 | 63e30e2c | `--with known --without dead-peer --mostly power,trap --every 1` | 54–90 | 26,681 | 57 / 40 | none |
| 9203 | 63e30e2c | `--with known --mostly damage-log,last-sector,cut-log,damage-store,wipe,old --trains 5` | 90–58 | 27,276 | 32 / 5 | **B12** |
| 9204 | 63e30e2c | `--with known --mostly power,trap,runbook,clock-ahead,clock-behind` | 85–65 | 24,877 | 42 / 22 | none |
| 9205 | 63e30e2c | `--with known --without dead-peer` | 52–33 | 42,080 | 33 / 9 | none |
| 9206 | 63e30e2c | `--with known --without dead-peer --mostly damage-log,cut-log,damage-store,wipe,old,runbook --trains 5` | 52–34 | 32,879 | 31 / 4 | none |
| 9207 | 63e30e2c | `--with known --mostly power,trap --every 1` | 34–80 | 19,848 | 60 / 40 | none |
| 9208 | 63e30e2c | `--with known --without dead-peer --mostly wipe,old,backup,depot-disk,many-disks --trains 5` | 87–74 | 22,893 | 22 / 4 | none |
| 9209 | 63e30e2c | `--with known --without dead-peer --mostly eio,fsync,full,no-inodes,damage-store --trains 5` | 80–63 | 24,749 | 26 / 7 | none |
| 9210 | 63e30e2c | `--with known --mostly tunnel,partition,pause,flap --retention 10 --reclaim-after 10 --trains 5` | 76–65 | 19,890 | 26 / 13 | none |
| 9211 | 63e30e2c | `--with known --without dead-peer --mostly power,trap --every 0.7` | 65–112 | 19,278 | 72 / 54 | none |
| 9212 | 63e30e2c | `--with known --without dead-peer --mostly power,trap --every 0.7` | 115–78 | 29,806 | 65 / 57 | none |
| 9213 | 63e30e2c | `--with known --mostly power,trap --every 0.7 --trains 5` | 113–70 | 15,057 | 68 / 52 | none |
| 9214 | 63e30e2c | `--with known --without dead-peer --mostly power,trap --every 0.7` | 78–95 | 27,436 | 75 / 57 | none |
| 9215 | 63e30e2c | `--with known --mostly power,trap --every 0.7` | 91–65 | 31,888 | 67 / 40 | none |
| 9216 | 63e30e2c | `--with known --without dead-peer --mostly damage-store,eio,tunnel --trains 5` | 61–54 | 24,490 | 22 / 7 | none |
| 9217 | ebba3699 | `--with known --mostly damage-log,last-sector,cut-log,damage-store,wipe,old --trains 5` | 79–48 | 33,193 | 35 / 6 | none |
| 9218 | ebba3699 | `--with known --without dead-peer --mostly damage-store,damage-log,runbook,clock-ahead` | 48–25 | 39,420 | 34 / 7 | none |
| 9221 | 3b900348 | `--with known` | 30–38 | 28,517 | 26 / 7 | none |
| 9222 | 3b900348 | `--with known --without dead-peer --mostly damage-log,last-sector,cut-log,damage-store,wipe,old --trains 5` | 30–40 | 27,012 | 28 / 4 | none |
| 9223 | 3b900348 | `--with known --mostly power,trap --every 0.7` | 28–42 | 23,698 | 79 / 61 | none |
| 9224 | 3b900348 | `--with known --without dead-peer --mostly wipe,old,backup,depot-disk,runbook --trains 5` | 42–41 | 24,388 | 31 / 7 | none |
| 9225 | 3b900348 | `--with known --mostly runbook,clock-ahead,clock-behind,tunnel --trains 5` | 40–48 | 25,384 | 34 / 10 | none |
| 9226 | 3b900348 | `--with known --without dead-peer --mostly eio,fsync,full,damage-store --trains 5` | 48–19 | 28,045 | 29 / 11 | none |
| 9231 | b63212d3 | `--with known` | 14–38 | 44,686 | 33 / 15 | **B7** |
| 9232 | b63212d3 | `--with known --without dead-peer --mostly damage-log,last-sector,cut-log,damage-store,wipe,old --trains 5` | 14–45 | 24,984 | 42 / 10 | none |
| 9233 | b63212d3 | `--with known --mostly power,trap --every 0.7` | 14–39 | 27,741 | 74 / 57 | none |
| 9234 | b63212d3 | `--with known --without dead-peer --mostly wipe,old,backup,depot-disk,runbook --trains 5` | 45–28 | 34,315 | 35 / 6 | none |
| 9235 | b63212d3 | `--with known --mostly runbook,clock-ahead,clock-behind,tunnel --trains 5` | 39–28 | 27,923 | 37 / 10 | **D23** |
| 9236 | b63212d3 | `--with known --without dead-peer --mostly eio,fsync,full,damage-store --trains 5` | 38–27 | 27,774 | 34 / 9 | none |
| 9241 | 465683e0 | `--seconds 60 --with known --without dead-peer --mostly wipe,old,backup,depot-disk --trains 5` | 26–22 | 14,508 | 13 / 4 | none |
| 9242 | 465683e0 | `--seconds 60 --with known --trains 5` | 26–22 | 12,525 | 14 / 2 | none |
| 9251 | 63e30e2c | `--seconds 40 --with storm --without wipe,old,backup` | 37–76 | 22,453 | 13 / 5 | **B10** |
| 9252 | 3b900348 | `--seconds 40 --with storm --without wipe,old,backup` | 55–35 | 8,426 | 8 / 5 | none |

    audit/history/check-exactly --seed N OPTIONS

| seed | commit | options | load | writes | stops / power cuts | broken |
|---|---|---|---|---|---|---|
| 9501 | 63e30e2c | `--with damage-store,wipe,old,fsync --mostly damage-store,full,blackout --every 2` | 58–54 | 27,242 | 28 / 13 | none |
| 9502 | 63e30e2c | `--seconds 90 --retention 3600 --without full,flicker --mostly blackout --every 3 --tls` | 93–110 | 18,277 | 52 / 44 | none |
| 9503 | 63e30e2c | `--with fsync,eio,no-inodes,wipe,backup,clock-ahead,clock-behind --mostly fsync,full,blackout --every 2` | 65–79 | 22,568 | 30 / 10 | none |
| 9504 | 3b900348 | `--with damage-store,wipe,old,fsync --mostly damage-store,blackout --every 2` | 38–55 | 23,338 | 53 / 43 | none |
| 9505 | b63212d3 | `--with damage-store,wipe,old,fsync --mostly damage-store,blackout --every 2` | 28–38 | 30,621 | 80 / 71 | none |

    audit/history/check-the-rest --seed N OPTIONS

| seed | commit | options | load | writes | kills | broken |
|---|---|---|---|---|---|---|
| 9401 | 63e30e2c | `tls --log-max-size 1MB` | 54–85 | 50,600 | 11 | none |
| 9402 | 63e30e2c | `noise --noise 0.02` | 69–87 | 54,620 | 9 | none |
| 9403 | 63e30e2c | `mixed --previous (0.1.0)` | 65–52 | 65,620 | 6 | none |
| 9404 | 63e30e2c | `tls` | 63–115 | 54,840 | 11 | none |
| 9405 | 63e30e2c | `tls --log-max-size 1MB` | 110–67 | 47,960 | 7 | none |
| 9406 | 63e30e2c | `plain --log-max-size 1MB` | 67–91 | 62,240 | 14 | none |
| 9407 | ebba3699 | `tls` | 54–66 | 52,920 | 14 | none |
| 9408 | 3b900348 | `tls --log-max-size 1MB` | 41–10 | 69,220 | 10 | none |
| 9409 | b63212d3 | `noise --noise 0.02` | 27–28 | 65,340 | 17 | none |

### Another tester's histories

The tester of the core ran these 13 earlier on the same day. They are copied from that tester's notes, were not judged again, and are in none of the counts above. Their seeds 9101 to 9106 are not the lost runs, nor are their 9201 to 9203 those above.

| seed | commit | options of `check-history` | load | broken |
|---|---|---|---|---|
| 9101 | c562c56b | `--with known` | 7–46 | none |
| 9102 | c562c56b | `--with known --without dead-peer --mostly damage-log,last-sector,cut-log,damage-store,wipe,old --trains 5` | 46–94 | none |
| 9103 | c562c56b | `--with known --without dead-peer --mostly power,trap,runbook,clock-ahead,clock-behind,eio,fsync --trains 5` | 127–107 | none |
| 9104 | c562c56b | `--with depot-disk,flap --mostly tunnel --flood 5000 --retention 10 --reclaim-after 10 --trains 5` | 107–80 | none |
| 9105 | c562c56b | `--with known --without dead-peer --mostly damage-store,eio,full --trains 5 --every 1.5` | 111–93 | none |
| 9106 | c562c56b | `--seconds 40 --with storm --without wipe,old,backup` | 97–66 | **B10:** 15 stand-ins were unfinished a minute after healing. The depot lived |
| 9111 | 2ad8c458 | `--with known --without dead-peer --mostly wipe,old,backup,depot-disk,runbook --trains 5` | 67–87 | none |
| 9112 | 2ad8c458 | `--with known --mostly damage-log,damage-store,tunnel --trains 5 --retention 10 --reclaim-after 10` | 87–63 | none |
| 9121 | 4349e2a2 | `--with known --trains 5` | 38–32 | **D46,** in 44 checks: a train's `latest` writes beat later ones while a depot was offline and a day ahead. It fits W13, by reading only |
| 9122 | 4349e2a2 | `--seconds 40 --with storm --without wipe,old,backup` | 32–27 | none |

| seed | commit | options of `check-exactly` | load | broken |
|---|---|---|---|---|
| 9201 | c562c56b | `--with damage-store,wipe,old,fsync --mostly damage-store,blackout --every 2` | 94–127 | none |
| 9202 | c562c56b | `--seconds 90 --retention 3600 --without full,flicker --mostly blackout --every 3 --tls` | 80–111 | none |
| 9203 | c562c56b | `--with fsync,eio,no-inodes,wipe,backup,clock-ahead,clock-behind --mostly fsync,full,blackout --every 2` | 93–97 | none |

## Findings

1. **New. One bad block refused records that had never lain in it, and new ones too** (B12, B14). In 9203 a block of 5 KB cost a train 36 of the 43 records that were asked for, and 27 of 43 writes, for the 4 s until its store was replaced. Some had first been written after the damage.
   RocksDB had been told to do without the filters of its last level, so every key that sorted within the block's range read it. `bad-block-refuses-records-that-never-lay-in-it` flips a bit between two collections of a train in a tunnel.
   At 63e30e2c all 50 reads and 50 new records of a third collection got 503, in two runs of two, and its control passed. 14307a11 keeps the filters ([W2](../bugs/W2-one-bad-block-empties-a-train-in-a-tunnel.md)).
   **At ebba3699 the script still fails, with 1 refusal in 100,** since a filter is wrong that often. That is **open,** under W2.
   The oracle excuses any key within a bad block's range, so the refusals that it allowed in 9202, 9209, 9210 and 9212 may include this bug.
2. **The storm's uploads were not over a minute after healing** (B10). In 9251, 7 of 175 stand-ins were left. The depot had been killed in the storm, and served again some 4 s into that minute. It then took 14 MB a second or more to the end, with no stall.
   It never exited by itself, no stand-in took a snapshot, and the fleet converged. The other tester's storm failed likewise at a load of 66 to 97, and another passed at 30. So did 9252, with other faults, at a later commit and with less load, which does not undo 9251.
   Load is the likely cause, and this check did not prove it. **Open,** now as [C54](../bugs/C54-storm-outlasts-the-minute-at-a-slow-depot.md).
3. **D51 did not break again, and C49 could have broken it in 9301.** `check-the-rest` rewrites a tokens file in place with half a line. At 3d85ccc4 a look at the file while it was empty withdrew every token, and the half line then kept that in force.
   A probe held the file empty for 1.5 s first: a good token got 401 in 503 of 824 calls at 3d85ccc4, and in none of 773 at 63e30e2c. **That shows a possible cause, and not that it was the cause.**
   At 63e30e2c the probe also rotated all keys ten times, and rewrote the file for 45 s in place and for 45 s by renaming: all 5,289 writes got 200, and no link dropped. It passed at ebba3699 too. Its first three starts failed in its own set-up, on an import and a missing token.
4. **A hub on a new disk that lists a dead address stayed `restoring`, and the fleet waited with it** (D23). In 9235 no replica was `current` 120 s after healing, though the data was identical. The hub's status named the address, and its two fellows were not linked to each other.
   That fits C39, by the statuses and with no control run. **Open, known.**
5. **Two trains took compacted transfers though a log covered their gaps** (B7), in 9231. Their logs give links of 1 and 2 Mbit/s, and 117 and 77 s write by write. Neither had `--catch-up exact`.
   The links had been capped at those rates, but the caps had been lifted, under a second and about 14 s before. The second fits the 30 s for which a rate is remembered, by reading only. It is the documented departure, and it **breaks the customer's words** all the same.

## The scenarios and the reproducers

All at 63e30e2c, for promises that no history decides, and **all passed:**

- `audit/run`, seed 9601 (load 74–93): `mixed_fleet` against release 0.1.0, and `rotation`. Seed 9602 (70–84): `settings`, `retention`, `abandoned_catch_up`, `interrupted_snapshots`, `large_records` and `shell_commands`.
- Ten reproducers of mended bugs (load 87–41), which are named below under B17, D51, D53 and D55.

`audit/known/run` ran 25 scripts at 63e30e2c, and 24 failed as expected. W24's `clone-waits-for-a-fellow-behind-the-oldest-version` **passed unexpectedly,** as it did for the other tester, so it did not show its bug. None was run again at a later commit.

## A verdict for each promise

"Known" names the open bugs that break it, as the README has them at b63212d3. "The rest" is `check-the-rest`.

| ids | verdict |
|---|---|
| B4 B6 B16 B22 D2 D3 D4 D5 D6 D7 D10 D11 D16 D17 D18 D19 D20 D21 D22 D26 D27 D28 D30 D31 D32 D44 D45 D47 D48 D50 | held in the histories. D22's second sentence is not tested by them |
| B1 B2 B21 | held in the histories. **Broken, known:** L17, L32, S1, S16 |
| B3 | held in the histories. **Broken, known:** L17, S1 |
| B5 D9 | held in the histories. **Broken, known:** W46 |
| B7 | **broken,** by design: finding 5 |
| B8 | held in the rest and `retention`. **Broken, known:** L12 |
| B9 | held in `retention` and `abandoned_catch_up`, and in the rest, which cannot tell whether a cut met a delta |
| B10 | **broken** in one storm of two: finding 2, C54. The many trains were stand-ins |
| B11 D49 | held in the histories. **Broken, known:** W3, W22, W24 |
| B12 | **broken:** finding 1. Otherwise held, but for refusals within a damaged block's range, which the oracle allows. Known: W2 |
| B13 B15 D15 | held in the histories, which came to rest in 34 s at most, but for the states in 9235. **Broken, known:** L17, S1, S15, S19, W2, W14, C53 |
| B14 | held in the histories, with the same allowance. **Broken:** finding 1. Known: C26 |
| B17 | held in the rest, `wiped-train-drowns-in-lineage`, `replaced-train-never-links-to-an-old-fleet` and `made-up-clocks-end-all-links-for-ever`. **Broken, known:** S19 |
| B18 D1 D12 D14 | held in the histories. **Broken, known:** L29, W28, W33, W34, S1, S16 |
| B19 B20 | held in the histories, but for a few reads of records that were put there since, which the oracle allows. **Broken, known:** W16, W22, W24 |
| D8 | held in the few histories in which an fsync of the log failed |
| D13 D46 | held in this check's histories. D46 **broke** in the other tester's 9121. **Broken, known:** W13, W34 |
| D23 | **broken:** finding 4. Known: C39, W2, W22, W24 |
| D24 D37 D38 D39 D40 D41 D56 | held in the rest |
| D25 | held in `interrupted_snapshots`, and in the rest |
| D29 | held in the histories. **Broken, known:** W2, W14, C53, L32 |
| D33 | held in `large_records`, and in the rest with heaps of 400 MB. Nothing ran for days. **Broken, known:** S19 |
| D34 | held in the rest. Its scenarios were not run |
| D35 | held against 0.1.0, in 9403 and `mixed_fleet`. Its backups were not tried |
| D36 | held in `settings` |
| D42 | held in the rest, with 289 spoilt reads of links without TLS in 9402 alone |
| D43 | held for resent requests, for the exit codes of `put` under faults, and in `shell_commands`. The clients' feeds and `NotSent` were **not checked** |
| D51 | held in the rest's runs with TLS, `rotation`, `removed-authority-keeps-its-links` and a probe. It **broke in the lost try:** finding 3 |
| D52 | held in the rest, and in `settings` |
| D53 | held in the rest, `export-is-renamed-before-it-is-on-disk`, `overlapping-backups-leave-an-empty-file` and `export-behind-a-proxy-is-cut-short` |
| D54 | held in `retention` and `abandoned_catch_up` |
| D55 | held in `resolve-destroys-an-unseen-value`, `java-condition-vanishes-without-an-etag` and `crew-page-overwrites-a-logged-defect` |

## Leads that there was no time for

- What holds a stormed depot to 14 MB a second, on quiet cores.
- Why train-5's compacted transfer in 9231 took 22 s on a link that was no longer capped.
- The oracle could refuse to excuse a key that was first written after the damage.

## Added by the lead

On the last code, `465683e0`, 4,000 fresh seeds of the simulator, from 950000000, were clean. The README's tour and `bin/tideline demo` worked in a fresh clone of `b63212d3`.
Five of the 45 planted bugs were run, at `63e30e2c`, and all five were caught. The 20,000 seeds and the 2,000 with `--store` were last run at `5b4c47cd`, where seven and one failed.
