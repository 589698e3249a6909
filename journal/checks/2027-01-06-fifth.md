# The fifth check of 6 January 2027

Someone who wrote none of the product's code held it against [the list of promises](../../audit/history/PROMISES.md), first while mends were landing, and then after the last of them, at **8a7b10a9**. Every replica was a process of its own.
The load is that of the whole machine of 32 cores, at a run's start and end. Every run is here, the failed ones too. No seed was run twice, and no checker was changed.

**In short.** At 8a7b10a9 **all 20 runs passed:** 14 histories with the known faults, two of `check-exactly` and four of `check-the-rest`, with 268 power cuts under load. At earlier commits, **3 of 40 runs failed,** all among their 29 histories.
One gave **wrong answers** after a depot's clock was a day ahead (finding 3), one **refused two writes** (finding 2), and one met a gap in the oracle, and held one wrong answer too (finding 1).
What the product did in all three fits bugs that are known and open, and the later passes do not undo them. No run lost a write that was bound to survive, other than the `latest` values that were hidden in finding 3, and every one ended with identical data.
The open bugs of the README still break what they broke. Five to nine processes with small data say little about the promises on load.

## The histories

    audit/history/check-history --seed N --with known OPTIONS

**B11, B19, B20 and D18 were not tolerated. Each run checked all four, and none broke them.**

| seed | commit | options | load | writes | stops / power cuts | broken |
|---|---|---|---|---|---|---|
| 15001 | df1ef9d0 | `--without dead-peer --mostly damage-log,last-sector,cut-log,damage-store,tunnel --trains 5` | 52–63 | 45,782 | 22 / 5 | none |
| 15002 | df1ef9d0 | `--without dead-peer --mostly wipe,old,backup,depot-disk,runbook --trains 5` | 52–64 | 44,243 | 36 / 9 | none |
| 15005 | df1ef9d0 | `--without dead-peer --mostly eio,fsync,full,no-inodes,damage-store --trains 5` | 64–56 | 28,907 | 24 / 8 | **B1 B2 B5 B16 B18 B21 D1 D6 D9 D12 D14 D16 D19 D44** |
| 15006 | df1ef9d0 | `--mostly runbook,clock-ahead,clock-behind,tunnel --trains 5` | 63–61 | 27,583 | 22 / 6 | none |
| 15007 | df1ef9d0 | `--without dead-peer --mostly damage-log,cut-log,power,trap,partition --retention 10 --reclaim-after 10 --trains 5 --every 1.5` | 66–93 | 21,827 | 49 / 23 | none |
| 15008 | fa3ba31b |  | 56–89 | 44,701 | 29 / 8 | none |
| 15009 | fa3ba31b | `--without dead-peer --mostly damage-log,damage-store,wipe,old,full --trains 5 --every 1.5` | 61–90 | 23,095 | 43 / 5 | none |
| 15010 | fa3ba31b | `--mostly tunnel,partition,pause,flap,old --retention 10 --reclaim-after 10 --trains 5` | 93–73 | 21,299 | 20 / 8 | none |
| 15011 | 121c2345 | `--without dead-peer --mostly damage-log,cut-log,tunnel,runbook --trains 5` | 89–76 | 27,008 | 23 / 6 | none |
| 15012 | 121c2345 | `--without dead-peer --mostly wipe,old,many-disks,depot-disk,uploads --trains 5` | 90–76 | 56,875 | 31 / 16 | none |
| 15013 | 121c2345 | `--without dead-peer --mostly damage-log,last-sector,clock-ahead,clock-behind,kill --trains 5` | 73–88 | 20,795 | 42 / 7 | none |
| 15014 | 121c2345 | `--without dead-peer --mostly damage-store,full,tunnel --retention 10 --reclaim-after 10 --trains 5` | 76–177 | 22,780 | 25 / 15 | none |
| 15015 | 121c2345 | `--mostly power,trap --every 0.7 --trains 5` | 76–190 | 17,775 | 69 / 57 | none |
| 15101 | 6a2f0d4e |  | 149–174 | 37,152 | 22 / 6 | none |
| 15102 | 6a2f0d4e | `--mostly power,trap --every 0.7` | 177–192 | 21,427 | 64 / 49 | none |
| 15103 | 6a2f0d4e | `--without dead-peer --mostly damage-log,last-sector,cut-log,damage-store,wipe,old --trains 5` | 190–168 | 19,420 | 38 / 9 | none |
| 15104 | 6a2f0d4e | `--without dead-peer --mostly wipe,old,backup,depot-disk,runbook --trains 5` | 190–198 | 24,368 | 25 / 7 | none |
| 15105 | 6a2f0d4e | `--without dead-peer --mostly eio,fsync,full,no-inodes,damage-store --trains 5` | 168–155 | 24,206 | 35 / 15 | **B14** |
| 15106 | 6a2f0d4e | `--without dead-peer --mostly power,trap --every 0.7 --trains 5` | 198–142 | 21,887 | 69 / 55 | none |
| 15107 | 6a2f0d4e | `--mostly runbook,clock-ahead,clock-behind,tunnel --trains 5` | 142–111 | 24,945 | 33 / 14 | none |
| 15108 | 6a2f0d4e | `--mostly tunnel,partition,pause,flap,old --retention 10 --reclaim-after 10 --trains 5` | 142–94 | 22,193 | 25 / 4 | none |
| 15109 | 6a2f0d4e | `--without dead-peer --mostly damage-log,cut-log,damage-store,tunnel,partition --retention 10 --reclaim-after 10 --trains 5` | 138–66 | 23,318 | 36 / 10 | none |
| 15110 | 6a2f0d4e | `--without dead-peer --mostly wipe,old,many-disks,depot-disk,uploads --trains 5` | 132–65 | 62,261 | 38 / 11 | none |
| 15111 | 6a2f0d4e | `--without dead-peer --mostly wipe,old,depot-disk,slow,tunnel --trains 5 --retention 10 --flood 3000` | 94–98 | 26,576 | 26 / 6 | none |
| 15112 | 6a2f0d4e | `--without dead-peer --mostly damage-log,cut-log,old,power --trains 5` | 65–112 | 22,567 | 45 / 21 | none |
| 15113 | 6a2f0d4e | `--without dead-peer --mostly damage-store,full,tunnel --trains 5` | 65–112 | 23,511 | 22 / 6 | none |
| 15114 | 6a2f0d4e | `--mostly power,trap --every 0.7 --trains 5` | 97–205 | 14,823 | 67 / 49 | **D44 D46** |
| 15115 | 6a2f0d4e | `--without dead-peer --mostly old,backup,kill,tunnel,flap --trains 5 --retention 10 --reclaim-after 10` | 112–390 | 24,214 | 29 / 5 | none |
| 15116 | 6a2f0d4e | `--without dead-peer` | 112–423 | 36,274 | 26 / 9 | none |
| 15401 | 8a7b10a9 |  | 193–178 | 26,750 | 28 / 9 | none |
| 15402 | 8a7b10a9 | `--mostly power,trap --every 0.7` | 193–169 | 26,468 | 70 / 56 | none |
| 15403 | 8a7b10a9 | `--without dead-peer --mostly eio,fsync,full,no-inodes,damage-store --trains 5` | 298–169 | 25,569 | 24 / 5 | none |
| 15404 | 8a7b10a9 | `--without dead-peer --mostly damage-log,last-sector,cut-log,damage-store,wipe,old --trains 5` | 390–163 | 23,237 | 35 / 4 | none |
| 15405 | 8a7b10a9 | `--without dead-peer --mostly power,trap --every 0.7 --trains 5` | 178–133 | 23,327 | 57 / 47 | none |
| 15406 | 8a7b10a9 | `--without dead-peer --mostly wipe,old,backup,depot-disk,runbook --trains 5` | 169–133 | 21,106 | 21 / 4 | none |
| 15407 | 8a7b10a9 | `--without dead-peer --mostly full,no-inodes,kill,slow,tunnel --trains 5` | 162–134 | 22,098 | 27 / 6 | none |
| 15408 | 8a7b10a9 | `--mostly runbook,clock-ahead,clock-behind,tunnel --trains 5` | 176–129 | 21,644 | 21 / 6 | none |
| 15409 | 8a7b10a9 | `--without dead-peer --mostly damage-store,damage-log,tunnel --trains 5 --retention 10 --reclaim-after 10` | 133–128 | 22,437 | 39 / 7 | none |
| 15410 | 8a7b10a9 | `--without dead-peer --mostly old,backup,kill,partition,flap --trains 5 --retention 10 --reclaim-after 10` | 133–125 | 20,810 | 24 / 3 | none |
| 15411 | 8a7b10a9 | `--without dead-peer --mostly damage-log,cut-log,old,power --trains 5` | 138–86 | 23,183 | 36 / 18 | none |
| 15412 | 8a7b10a9 | `--without dead-peer --mostly wipe,old,many-disks,depot-disk,uploads --trains 5` | 131–82 | 59,761 | 32 / 6 | none |
| 15413 | 8a7b10a9 | `--without dead-peer --mostly damage-store,eio,power --trains 5` | 125–92 | 26,722 | 37 / 21 | none |
| 15414 | 8a7b10a9 | `--without dead-peer` | 131–47 | 25,198 | 38 / 14 | none |

    audit/history/check-exactly --seed N OPTIONS

| seed | commit | options | load | writes | stops / power cuts | broken |
|---|---|---|---|---|---|---|
| 15016 | 121c2345 | `--with damage-store,wipe,old,fsync --mostly damage-store,blackout --every 2` | 88–193 | 21,833 | 47 / 39 | none |
| 15201 | 6a2f0d4e | `--with damage-store,wipe,old,fsync --mostly damage-store,blackout --every 2` | 192–198 | 23,390 | 46 / 37 | none |
| 15202 | 6a2f0d4e | `--seconds 90 --retention 3600 --without full,flicker --mostly blackout --every 3 --tls` | 135–132 | 14,298 | 68 / 62 | none |
| 15203 | 6a2f0d4e | `--with fsync,eio,no-inodes,wipe,backup,clock-ahead,clock-behind --mostly fsync,full,blackout --every 2` | 66–97 | 25,856 | 27 / 14 | none |
| 15501 | 8a7b10a9 | `--with damage-store,wipe,old,fsync --mostly damage-store,full,blackout --every 2` | 169–176 | 29,743 | 22 / 13 | none |
| 15502 | 8a7b10a9 | `--seconds 90 --retention 3600 --without full,flicker --mostly blackout --every 3 --tls` | 134–131 | 17,968 | 52 / 49 | none |

    audit/history/check-the-rest --seed N OPTIONS

| seed | commit | options | load | writes | kills | broken |
|---|---|---|---|---|---|---|
| 15003 | df1ef9d0 | `mixed --previous (0.1.0)` | 52–101 | 66,760 | 7 | none |
| 15004 | df1ef9d0 | `mixed --previous (0b2edc2)` | 101–66 | 67,600 | 9 | none |
| 15301 | 6a2f0d4e | `tls --log-max-size 1MB` | 174–142 | 63,100 | 5 | none |
| 15302 | 6a2f0d4e | `noise --noise 0.02` | 198–135 | 59,620 | 10 | none |
| 15303 | 6a2f0d4e | `mixed --previous (0.1.0)` | 155–138 | 63,680 | 9 | none |
| 15304 | 6a2f0d4e | `mixed --previous (0b2edc2)` | 111–65 | 63,300 | 6 | none |
| 15305 | 6a2f0d4e | `tls` | 98–298 | 63,560 | 9 | none |
| 15601 | 8a7b10a9 | `tls --log-max-size 1MB` | 423–162 | 56,040 | 8 | none |
| 15602 | 8a7b10a9 | `mixed --previous (0.1.0)` | 163–130 | 63,780 | 10 | none |
| 15603 | 8a7b10a9 | `noise --noise 0.02` | 130–138 | 55,460 | 14 | none |
| 15604 | 8a7b10a9 | `mixed --previous (0b2edc2)` | 129–131 | 57,520 | 10 | none |

### Another tester's histories

The tester of the core ran these 14 earlier on the same day. They are copied from that tester's notes, and are in none of the counts above. Only 14007 was looked into again.
Three used that tester's own variants of `check-history`, which are not in the repository.

| seed | commit | tool and options | load | broken |
|---|---|---|---|---|
| 14001 | 1422fa5b | `check-history --with known` | 9–80 | none |
| 14002 | 1422fa5b | `check-history --with known --without dead-peer --mostly damage-log,last-sector,cut-log,damage-store,wipe,old --trains 5` | 80–128 | none |
| 14003 | 1422fa5b | `check-history --with depot-disk,flap --mostly kill,pause,tunnel,partition,restart --every 0.8 --retention 10 --reclaim-after 10 --trains 5` | 128–107 | none |
| 14004 | 1422fa5b | `check-exactly --with damage-store,wipe,old,fsync --mostly damage-store,blackout --every 2` | 107–128 | none |
| 14005 | 1422fa5b | `check-history --with known --without dead-peer --mostly wipe,old,backup,depot-disk,runbook --trains 5` | 128–166 | none |
| 14006 | 1422fa5b | `check-the-rest tls --log-max-size 1MB` | 166–74 | none |
| 14007 | 1422fa5b | `check-history --with known --without dead-peer --mostly eio,fsync,full,no-inodes,damage-store --trains 5` | 74–89 | **B14:** finding 2 |
| 14008 | 443ae6d8 | `check-history --with known --without dead-peer --mostly power,trap,clock-ahead,clock-behind --trains 5 --every 1` | 90–84 | none |
| 14009 | 443ae6d8 | `check-history --seconds 40 --with storm --without wipe,old,backup` | 84–113 | **B10:** 139 stand-ins were unfinished a minute after healing (C54) |
| 14011 | 1422fa5b | a variant on XFS, `--with depot-disk,damage-store --mostly power,trap,full --every 1 --trains 5` | 89–90 | none |
| 14012 | 1422fa5b | the variant `wb-history`, `--with depot-disk,damage-store --mostly power,trap --every 0.8 --trains 5` | 90–49 | none |
| 14021 | 443ae6d8 | `check-history --with known --without dead-peer --mostly damage-log,damage-store,tunnel,partition --trains 5 --retention 10 --reclaim-after 10` | 49–35 | none |
| 14022 | 443ae6d8 | a variant that freezes file systems, `--with depot-disk --without trap --mostly pause --every 2.5 --trains 5` | 35–90 | **B12:** three writes timed out on the frozen disk |
| 14031 | db7642eb | `check-history --with known --mostly damage-log,last-sector,cut-log,damage-store,clock-ahead --trains 5` | 95–96 | **D23:** a depot that lists a dead address stayed `restoring`. It fits C39, with no control run |

## Findings

1. **15005 failed on 14 promises, by a gap in the oracle. No write was lost in it.** A depot's store was damaged at 41 s, and the depot found that only at 110 s, in the next round. It then gave the store up, and said `restoring`.
   The oracle takes damage to be found within its round, so it held the depot to all that it had shown before. Shown from the record: each of the 12 values that it missed had been held by that depot before, and a later plain write there had overwritten it,
   as the mend of [W34](../bugs/W34-delete-during-a-store-refill-is-undone.md) intends. A copy of the history, with the damage noted again at the restart, broke nothing.
   **One answer was really wrong:** a train showed a value after that depot's delete of it (D14, D19). That fits the open part of W34, by reading only, and the oracle would have excused it in the damage's own round.
   The run counts as failed, and **the gap in the oracle is still there.**
2. **A `latest` write with no condition was refused, though the disk had room** (B14). In 15105 two got 503 while a train's store could not be read, after another train's clock had been ten years ahead.
   The ten refusals in 14007 are of `latest` writes too, and not of `keep` writes as that tester's notes say: there a block was damaged, and a clock had been a day ahead. The refusals and the faults are in the records. That the clock caused them is by reading, with no control run.
   It is the documented cost of the mend of [W13](../bugs/W13-one-wrong-clock-breaks-latest-for-good.md), and it **breaks the customer's words** all the same.
3. **Older `latest` writes hid newer ones after a depot's clock was a day ahead** (D46, and D44 by the same answer), in 15114. The depot had restarted, and for 0.8 s its only link was to a train that had just restarted too.
   Shown from the record: that train wrote in that time to each of the four records that went wrong, and its values still hid newer ones in three of them in the last export. No stamp was read, and there was no control run.
   That fits the open part of W13, where nothing says which of two clocks is wrong. It is **a wrong answer, open and known.** No later mend was aimed at it.

## A verdict for each promise

"Known" names the open bugs that break it, as the README has them at e54e9af2. Their scripts were not run by this check. "The rest" is `check-the-rest`. "Held" leaves out 15005, for which see finding 1.

| ids | verdict |
|---|---|
| B4 B6 B16 B22 D2 D3 D4 D5 D6 D7 D10 D11 D16 D17 D18 D19 D20 D21 D22 D26 D27 D28 D30 D31 D32 D45 D47 D48 D50 | held in the histories. D22's second sentence is not tested by them |
| B1 B2 B21 | held in the histories. **Broken, known:** L17, S1, S16, W46 |
| B3 | held in the histories. **Broken, known:** L17, S1 |
| B5 D9 | held in the histories. **Broken, known:** W46 |
| B7 | held in the histories. **Broken,** by design, on a slow link, as [the fourth check](2027-01-06-fourth.md) showed |
| B8 | held in the rest. **Broken, known:** L12 |
| B9 | held in the rest, which cannot tell whether a cut met a delta |
| B10 | **not checked** by this check. It **broke** in the other tester's storm, 14009. Known: C54 |
| B11 D49 | held in the histories. **Broken, known:** W3, W22, W24 |
| B12 | held, but for refusals within a damaged block's range, which the oracle allows. It **broke** on a frozen disk in 14022. **Broken, known:** W2 |
| B13 B15 D15 | held in the histories, which came to rest in 57 s at most. The slowest, 15409, had identical data in 4 s, and then the checker's operator ran `salvage` and `accept-loss` on three trains whose logs had been damaged. **Broken, known:** L17, S1, S15, S19, W2, W14, W46, C57 |
| B14 | **broken:** finding 2. Otherwise held, with B12's allowance. Known: W13, C26 |
| B17 | held in the rest, with few writers. **Broken, known:** S19 |
| B18 D1 D12 D14 | held in the histories, but for one answer in finding 1. **Broken, known:** L29, W28, W33, W34, W46, W55, S1, S16 |
| B19 B20 | held in the histories, but for a few reads of records that were put there since, which the oracle allows. **Broken, known:** W16, W22, W24 |
| D8 | held in the few histories in which an fsync of the log failed |
| D13 D44 D46 | D44 and D46 **broken:** finding 3. Otherwise held. Known: W13, W34 |
| D23 | held in this check's histories. It **broke** in 14031. **Broken, known:** C39, W2, W22, W24 |
| D24 D25 D34 D37 D38 D39 D40 D41 D42 D51 D52 D53 D56 | held in the rest. Their scenarios were not run by this check |
| D29 | held in the five histories that checked it, for the loss of writes only. **Broken, known:** W2, W14, W46, C57 |
| D35 | held in mixed fleets with 0.1.0 and with 0b2edc2. Backups and going back were **not checked** |
| D43 | held for resent requests, and for the exit codes of `put` under faults. The clients' feeds and `NotSent` were **not checked.** Known, for other HTTP libraries: W54 |
| D33 D36 D54 D55 | **not checked** by this check. D33 is **broken, known:** S19 |

## Added by the lead

**The whole of `audit/run`** ran twice, with 0.1.0 as the previous release, and checked every claim. Neither run was on the last code, which differs from `6a2f0d4e` by two small mends and one undoing. No failure was a lost write or a wrong answer.

| commit | seed | load | passed | failed |
|---|---|---|---|---|
| 1422fa5b | 40001 | about 40–140 | 100 of 101 | `compacted_between_partitioned_depots`: the depots took a snapshot |
| 6a2f0d4e | 40002 | about 50–300 | 97 of 101 | `twice_abandoned_between_partitioned_depots`: no switch to a compacted transfer, and no end. `a_queue_at_an_unstated_rate`: half were not current early. `a_large_yard_with_tls`: one train did not deliver the writes of all. `greedy_queries`: a sort of 2.4 GB took over 240 s |

To test whether load was the cause, those four were run once more, with the same seed, on `8a7b10a9` and at a load of 50 to 80. All passed. That makes load likely, and does not undo the failures, whose logs were not read.

**The reproducers** ran in their default modes, with `rogue.py` corrected.

- At 1422fa5b, 103 of 105 passed. `handshake-storm-never-ends` failed (B10): 2,089 of 2,340 trains were level after 100 s, on four cores of a machine at a load of about 100. `full-depot-dies-of-uploads` missed its case. Neither was run again.
- At 8a7b10a9 only the 56 of the L, W and S bugs were run, and 55 passed. `stolen-train-delays-its-revocation` judged 0 s after the files had changed, which is the fault of that script that [is already known](../changed-tests.md). Corrected as it says there, it passed.

**The simulator.** At 8a7b10a9, the first 8,000 of 20,000 fresh seeds, from 971000000, had shown no failure when this was written. The 2,000 with `--store` were **not run** on the last code: at 4ec6241f, seeds 1 to 1,500 had shown none when they were stopped.

**The planted bugs.** At 4ec6241f, 39 of 45 were caught. `reclaim-while-staged` was **missed** by 1,000 random fleets, and now has a scripted test that catches it. The five that need `--store` were not run.

**Also not done on the last code:** a storm, five runs of the suite in a row, and the six builds with idle tasks.
