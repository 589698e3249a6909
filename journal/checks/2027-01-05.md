# The check of 5 January 2027

A helper who wrote none of the product's code held it against [the list of promises](../../audit/history/PROMISES.md), while four others were mending the known bugs.
Every replica was a process of its own on one machine of 32 cores, which was shared with builds, tests and attacks. So each run gives the machine's load at its start and its end.
Every run is here, the failed ones too. A seed fixes the faults that are drawn, and not their timing.

    audit/history/check-history --seed N OPTIONS

In each table, a promise held in a run unless it is listed as broken or not reached, or is one of those that [the checker cannot decide](#the-promises-that-it-cannot-decide).

**In short.** No run on the mended code lacked a write that was bound to survive, though in finding 9 older writes hide newer ones. And none showed a hole or lasting difference other than finding 8, which was mended.
On the last commit a wrong wall clock still gives wrong answers (finding 9), and a replica that has lost its disk can answer without writes that only trains out of reach have (finding 4). The runs' few processes and small data say little about the promises on load.

## What was added to the checker

| fault | what it does | judged by |
|---|---|---|
| `cut-log`, beside `last-sector` and `damage-log` | The newest segment loses its last 100 to 30,000 bytes. | D44: what a damaged replica had confirmed is now demanded of each answer that is not marked `restoring`. Before, nothing was. |
| `runbook` | A depot is replaced, or a train retired and its depot then replaced, after `status --until-synced` and a clean stop. Half of the depots' applications go on writing. | D3, D45, B21 |
| `clock-behind`, `clock-ahead` | One replica's wall clock jumps, or is wrong at a boot, by an hour to ten years. | D13, D46, D47 |
| `storm`, which `known` leaves out | 175 stand-in trains upload 4 MB each to a depot with a heap of 512 MB, among the other faults. | B10 |

D48 and D49 hold `current` against the rules on cut-off depots and on backlogs.

It calls `accept-loss` only after healing, once the data has been identical for 15 s (or 75 s have passed), and only on a replica that has a right to wait:
one whose own log it has damaged, or that names a harmed depot which is out of its reach. Some write that was known to be on that disk must then be on no replica. Any other wait fails the run.
What `tideline salvage` prints is counted, but neither imported nor compared with what was lost.

## At 0b2edc2, where the new faults should find the known bugs

| seed | commit | options | load | writes | reads | stops / power cuts / full disks / lost disks / damage / IO errors / wrong clocks / by the runbook / losses accepted | snapshots | slowest healing, s | broken | not reached |
|---|---|---|---|---|---|---|---|---|---|---|
| 200 | 0b2edc2 | `--seconds 60 --with known` | 17–32 | 26,907 | 14,779 | 15 / 5 / 19 / 2 / 2 / 1 / 0 / 0 / 0 | 22 | 5 | B19 B20. The checker as it was before this session | B10 B22 D32 D44 D45 D46 D47 D48 D49 D50 |
| 201 | 0b2edc2 | `--seconds 60 --with runbook,clock-behind,clock-ahead --mostly runbook --without wipe,old,backup` | 21–46 | 42,311 | 41,006 | 13 / 1 / 7 / 0 / 0 / 0 / 0 / 6 / 0 | 7 | 1 | B19. A trap held up the operator for two minutes, which was then put right | B10 B22 D8 D29 D32 D44 D46 D50 |
| 202 | 0b2edc2 | `--seconds 60 --with cut-log,last-sector,depot-disk,many-disks,clock-ahead,clock-behind --mostly cut-log,last-sector,clock-ahead --retention 60` | 21–67 | 16,069 | 15,216 | 13 / 1 / 3 / 0 / 7 / 0 / 6 / 0 / 0 | 0 | 1 | B19 D44 D46 D47. L4, W13 and C34 | B10 B22 D8 D29 D32 D45 D50 |
| 203 | 0b2edc2 | `--seconds 90 --round 30 --with runbook --mostly runbook --without wipe,old,backup` | 50–49 | 23,249 | 24,685 | 35 / 6 / 10 / 0 / 0 / 0 / 0 / 21 / 0 | 31 | 2 | B19 B21 D3 D12 D13 D45. L16: one confirmed write is gone | B10 B22 D8 D29 D32 D44 D46 D50 |
| 204 | 0b2edc2 | `--seconds 40 --with storm --without wipe,old,backup` | 50–66 | 26,355 | 24,960 | 17 / 1 / 3 / 0 / 0 / 0 / 0 / 0 / 0 | 1 | 2 | B10 D28. C1: 13 deaths | B4 B6 B19 B20 D8 D19 D29 D32 D44 D45 D46 D50 |
| 205 | 0b2edc2 | `--seconds 90 --round 90 --with peerless-depot,flap --mostly partition,tunnel --without wipe,old,backup --every 3` | 40–24 | 21,705 | 17,444 | 9 / 3 / 34 / 0 / 0 / 0 / 0 / 0 / 0 | 2 | 1 | D48. W7 | B10 B19 B20 B22 D8 D29 D32 D44 D45 D46 D50 |

`--spoil` was run on seeds 200 and 205, with four new spoilers. On 205 it caught all 30, one of them as D14 where it was aimed at D13.
On 200, which had lost several disks, the one that is aimed at D2 was caught as B2.

## While the mends were landing

35 runs, 1,161,114 recorded writes, 1,063,954 reads, 1,340 stops (672 of them power cuts), 74 lost disks, 111 damaged ones, 44 replaced by the runbook, 89 wrong clocks, 367 snapshots and 33 accepted losses.

| seed | commit | options | load | writes | reads | stops / power cuts / full disks / lost disks / damage / IO errors / wrong clocks / by the runbook / losses accepted | snapshots | slowest healing, s | broken | not reached |
|---|---|---|---|---|---|---|---|---|---|---|
| 301 | 7f81a4a | `--seconds 120 --with clock-behind,clock-ahead --without wipe,old,backup --mostly power,trap,clock-behind --every 1 --retention 60` | 22–19 | 29,924 | 27,984 | 61 / 50 / 4 / 0 / 0 / 0 / 12 / 0 / 0 | 1 | 1 | B11 D18 D49. W3 and W12, not yet mended | B10 B19 B20 D8 D29 D32 D44 D45 D46 D50 |
| 302 | 3e142d9 | `--seconds 120 --with clock-behind,clock-ahead --without wipe,old,backup --mostly clock-ahead,clock-behind --retention 60` | 45–96 | 30,692 | 30,556 | 17 / 5 / 20 / 0 / 0 / 0 / 28 / 0 / 0 | 0 | 2 | none | B10 B19 B20 D8 D29 D32 D44 D45 D50 |
| 303 | 3e142d9 | `--seconds 180 --mostly power,trap --every 1` | 45–50 | 33,997 | 31,807 | 94 / 84 / 24 / 2 / 0 / 0 / 0 / 0 / 0 | 7 | 2 | none | B10 D8 D29 D32 D44 D45 D46 D50 |
| 304 | 897b68f | `--seconds 40 --with storm --without wipe,old,backup` | 129–165 | 19,810 | 42,842 | 10 / 4 / 22 / 0 / 0 / 0 / 0 / 0 / 0 | 4 | 121 | B10 B13 B15 D23. Findings 1 and 5 | B1 B2 B4 B6 B19 B20 B21 B22 D8 D18 D19 D27 D29 D32 D44 D45 D46 D50 |
| 304 | 3e142d9 | `--seconds 40 --with storm --without wipe,old,backup` | 41–63 | 15,067 | 35,550 | 12 / 6 / 22 / 0 / 0 / 0 / 0 / 0 / 0 | 0 | 121 | B13 B15 D23. Findings 1 and 5 | B1 B2 B4 B6 B19 B20 B21 B22 D8 D18 D19 D27 D29 D32 D44 D45 D46 D50 |
| 305 | 3e142d9 | `--seconds 180 --mostly power,trap --every 1` | 41–49 | 33,088 | 31,681 | 98 / 79 / 30 / 1 / 0 / 0 / 0 / 0 / 0 | 7 | 3 | B19. W16, not yet mended | B10 D8 D29 D32 D44 D45 D46 D50 |
| 306 | aeba320 | `--seconds 40 --with storm --without wipe,old,backup` | 73–115 | 21,781 | 27,832 | 9 / 3 / 35 / 0 / 0 / 0 / 0 / 0 / 0 | 19 | 15 | none | B4 B6 B19 B20 D8 D19 D29 D32 D44 D45 D46 D50 |
| 307 | aeba320 | `--seconds 120 --with eio,fsync,damage-store,no-inodes,flap,uploads,depot-disk --without wipe,old,backup --mostly damage-store,eio` | 73–138 | 23,766 | 20,548 | 28 / 11 / 14 / 0 / 4 / 10 / 0 / 0 / 0 | 12 | 2 | B12 B14 D48. Findings 2 and 6, and W7, not yet mended | B10 B22 D8 D32 D45 D46 D50 |
| 308 | aeba320 | `--seconds 180 --mostly power,trap --every 1 --without old` | 75–90 | 28,919 | 28,581 | 98 / 79 / 60 / 1 / 0 / 0 / 0 / 0 / 0 | 2 | 4 | B19 B20. W4, not yet mended | B10 D8 D29 D32 D44 D45 D46 D50 |
| 401 | 47332ce | `--with known` | 73–112 | 25,541 | 23,801 | 19 / 7 / 54 / 1 / 3 / 0 / 4 / 2 / 0 | 8 | 6 | none | B10 B22 D8 D29 D32 D46 D50 |
| 402 | 47332ce | `--with known` | 73–97 | 45,204 | 26,880 | 24 / 5 / 52 / 4 / 4 / 4 / 1 / 1 / 1 | 9 | 21 | B19 D9. Finding 3, and W16, not yet mended | B10 D8 D29 D46 |
| 403 | 47332ce | `--with known` | 94–85 | 29,996 | 30,456 | 32 / 9 / 42 / 2 / 9 / 2 / 2 / 2 / 3 | 20 | 23 | none | B10 B22 D8 D29 D32 |
| 404 | 47332ce | `--with known` | 94–100 | 23,217 | 27,121 | 38 / 13 / 44 / 3 / 5 / 1 / 1 / 2 / 1 | 27 | 22 | D9. Finding 3 | B10 B22 D8 D29 D46 |
| 405 | 4995709 | `--with known --mostly damage-log,last-sector,cut-log` | 69–54 | 29,324 | 37,949 | 36 / 8 / 11 / 0 / 20 / 0 / 0 / 0 / 5 | 18 | 41 | D9. Finding 3 | B10 D8 D29 D32 D45 D46 |
| 406 | 4995709 | `--with known --mostly wipe,old,backup` | 69–52 | 35,985 | 33,411 | 33 / 12 / 6 / 13 / 3 / 1 / 0 / 0 / 2 | 13 | 21 | B19 B20. Finding 4, and W16, not yet mended | B10 D8 D45 D46 |
| 407 | bcf159c | `--with known --mostly runbook --without many-disks` | 54–71 | 38,822 | 26,584 | 33 / 8 / 5 / 0 / 0 / 1 / 0 / 14 / 0 | 28 | 2 | none | B10 B22 D8 D29 D32 D44 D46 D50 |
| 408 | a2b47bc | `--with known --every 1` | 63–49 | 60,373 | 30,514 | 43 / 12 / 40 / 3 / 7 / 4 / 3 / 0 / 2 | 12 | 27 | D47. A false alarm: finding 7 | B10 D29 D32 D45 |
| 409 | a2b47bc | `--with known --mostly eio,fsync,damage-store` | 71–42 | 40,286 | 39,694 | 33 / 9 / 6 / 3 / 10 / 17 / 0 / 0 / 2 | 3 | 28 | B12 B19. Finding 2, and W16, not yet mended | B10 D29 D45 D46 |
| 410 | a2b47bc | `--with known --mostly tunnel,partition` | 49–50 | 26,653 | 23,418 | 22 / 14 / 22 / 0 / 1 / 0 / 0 / 0 / 0 | 8 | 1 | none | B10 D8 D29 D32 D45 D46 D50 |
| 411 | 31531d4 | `--with known` | 42–30 | 42,324 | 26,317 | 30 / 16 / 29 / 2 / 1 / 1 / 3 / 0 / 0 | 6 | 2 | B19. W16, not yet mended | B10 B22 D8 D32 D50 |
| 412 | 31531d4 | `--with known --every 1 --without many-disks` | 42–30 | 33,468 | 31,004 | 32 / 10 / 36 / 1 / 1 / 3 / 3 / 2 / 1 | 7 | 27 | none | B10 D8 D29 D32 D44 |
| 413 | afb8f5b | `--seconds 180 --mostly power,trap --every 1` | 28–78 | 35,013 | 32,092 | 91 / 81 / 53 / 2 / 0 / 0 / 0 / 0 / 0 | 0 | 2 | B19. W16, not yet mended | B10 D8 D29 D32 D44 D45 D46 D50 |
| 414 | afb8f5b | `--with known --mostly full,no-inodes,flicker` | 30–89 | 29,706 | 32,795 | 18 / 8 / 170 / 0 / 1 / 2 / 0 / 0 / 1 | 0 | 20 | none | B10 D8 D29 D32 D44 D45 D46 |
| 415 | 8807db2 | `--with known --mostly old,backup --without many-disks` | 77–156 | 28,348 | 26,250 | 25 / 13 / 21 / 3 / 0 / 0 / 1 / 0 / 0 | 11 | 2 | B19 D46. W16, not yet mended. The same reads were wrongly put down to D46 | B10 B22 D8 D29 D44 D45 D50 |
| 416 | 8807db2 | `--with known --mostly damage-log,last-sector,cut-log,eio` | 78–125 | 25,841 | 41,599 | 32 / 4 / 41 / 1 / 14 / 5 / 0 / 0 / 6 | 10 | 47 | none | B10 D8 D29 D45 D46 |
| 417 | 897b68f | `--with known --flood 5000` | 173–216 | 20,931 | 29,043 | 43 / 17 / 26 / 2 / 3 / 1 / 0 / 4 / 1 | 14 | 29 | none | B4 B6 B10 D8 D19 D29 D46 |
| 418 | 897b68f | `--with known` | 125–182 | 37,288 | 24,931 | 27 / 10 / 27 / 3 / 1 / 3 / 1 / 0 / 0 | 8 | 6 | B19. W16, not yet mended | B10 D8 D29 D32 D45 D50 |
| 419 | 897b68f | `--with known --mostly runbook,kill,restart` | 216–165 | 21,388 | 21,689 | 43 / 7 / 6 / 0 / 0 / 0 / 0 / 7 / 0 | 15 | 5 | none | B10 B22 D8 D29 D32 D44 D46 D50 |
| 420 | 897b68f | `--with known --every 1` | 182–87 | 47,753 | 45,877 | 39 / 10 / 26 / 1 / 6 / 7 / 3 / 2 / 1 | 24 | 120 | B13 B15 D23. Finding 8 on 897b68f, and finding 9 when it was run again after that was mended | B10 D29 |
| 420 | 2d7d6d8 | `--with known --every 1` | 96–100 | 44,589 | 33,209 | 42 / 12 / 9 / 1 / 5 / 6 / 2 / 5 / 2 | 27 | 21 | D46. Finding 8 on 897b68f, and finding 9 when it was run again after that was mended | B10 |
| 421 | 897b68f | `--with known --mostly power` | 165–113 | 25,633 | 24,200 | 48 / 31 / 24 / 1 / 2 / 0 / 0 / 3 / 0 | 16 | 4 | none | B10 B22 D8 D32 D46 D50 |
| 422 | 988d70c | `--with known --mostly clock-ahead,clock-behind` | 101–169 | 29,799 | 29,841 | 32 / 3 / 8 / 1 / 3 / 0 / 19 / 0 / 0 | 1 | 7 | B19 D46. Finding 9, and W16, not yet mended | B10 B22 D8 D29 D32 D45 D50 |
| 423 | 988d70c | `--with known` | 87–155 | 72,677 | 33,790 | 28 / 11 / 5 / 2 / 3 / 3 / 1 / 0 / 2 | 22 | 21 | B19 B20. W16, not yet mended | B10 D29 D32 D45 D46 |
| 424 | db232c5 | `--with known --every 1` | 150–131 | 44,824 | 27,820 | 32 / 13 / 69 / 2 / 3 / 2 / 4 / 0 / 3 | 0 | 24 | none | B10 D8 D29 D32 D44 D45 |
| 425 | db232c5 | `--with known --mostly wipe,old` | 155–97 | 29,087 | 26,288 | 38 / 8 / 9 / 19 / 2 / 0 / 1 / 0 / 0 | 8 | 3 | D46. Finding 9 | B10 B22 D8 D29 D32 D45 D50 |

## On the last commit

That is 33c2869. The first four ran on fd53508, which lacks only its change to the merging of a store that has no room.

12 runs, 399,008 recorded writes, 351,064 reads, 372 stops (125 of them power cuts), 34 lost disks, 40 damaged ones, 31 replaced by the runbook, 14 wrong clocks, 152 snapshots and 11 accepted losses.

| seed | commit | options | load | writes | reads | stops / power cuts / full disks / lost disks / damage / IO errors / wrong clocks / by the runbook / losses accepted | snapshots | slowest healing, s | broken | not reached |
|---|---|---|---|---|---|---|---|---|---|---|
| 501 | fd53508 | `--with known` | 62–72 | 26,041 | 33,197 | 27 / 8 / 10 / 1 / 6 / 1 / 1 / 4 / 2 | 20 | 23 | none | B10 D8 D32 D46 |
| 502 | fd53508 | `--with known` | 62–75 | 33,289 | 28,839 | 39 / 14 / 71 / 4 / 2 / 0 / 0 / 2 / 1 | 19 | 29 | none | B10 D8 D29 D32 D46 |
| 503 | fd53508 | `--with known` | 62–77 | 56,003 | 22,502 | 26 / 11 / 44 / 0 / 0 / 0 / 0 / 1 / 0 | 13 | 2 | none | B10 D8 D29 D32 D44 D46 D50 |
| 504 | fd53508 | `--with known` | 62–93 | 24,653 | 24,358 | 26 / 7 / 33 / 2 / 1 / 2 / 0 / 7 / 0 | 15 | 4 | none | B10 D8 D29 D32 D46 D50 |
| 505 | 33c2869 | `--with known` | 77–86 | 29,448 | 28,925 | 27 / 7 / 25 / 4 / 4 / 1 / 3 / 1 / 0 | 15 | 10 | D44 D46. Finding 9. The one read that is put down to D44 is that too: the write is held, and has lost to an older one | B10 D8 D29 D50 |
| 506 | 33c2869 | `--with known` | 77–74 | 29,109 | 32,129 | 30 / 8 / 40 / 3 / 4 / 2 / 0 / 3 / 1 | 5 | 19 | none | B10 D32 D46 |
| 507 | 33c2869 | `--with known` | 75–76 | 39,194 | 31,338 | 33 / 9 / 26 / 4 / 4 / 1 / 2 / 2 / 1 | 0 | 25 | none | B10 D8 |
| 508 | 33c2869 | `--with known` | 72–74 | 36,037 | 25,939 | 25 / 7 / 37 / 4 / 2 / 1 / 3 / 1 / 0 | 0 | 3 | none | B10 B22 D32 D50 |
| 509 | 33c2869 | `--with known` | 86–53 | 49,094 | 30,340 | 37 / 14 / 9 / 2 / 6 / 2 / 2 / 4 / 1 | 5 | 20 | none | B10 D8 D29 D32 |
| 510 | 33c2869 | `--with known` | 74–37 | 23,872 | 33,629 | 34 / 16 / 51 / 3 / 4 / 0 / 0 / 1 / 2 | 5 | 27 | none | B10 D8 D32 D46 |
| 511 | 33c2869 | `--with known` | 74–34 | 28,036 | 35,372 | 39 / 13 / 51 / 3 / 5 / 2 / 1 / 5 / 3 | 43 | 24 | D46. Finding 9 | B10 D8 |
| 512 | 33c2869 | `--with known` | 76–53 | 24,232 | 24,496 | 29 / 11 / 12 / 4 / 2 / 5 / 2 / 0 / 0 | 12 | 7 | B19 B20. Finding 4 | B10 D32 D45 D46 D50 |

## Findings

1. **A depot's streams to its fellows starved behind a train's backlog** (D26; seed 304). With `--uplink 30Mbit`, they got only heartbeats for over 100 s, and some 500 of its own writes reached no other depot.
   Partly mended: run again on 897b68f, the depots became identical, but one still said `catching-up` for 110 s with nothing to fetch.
2. **Requests under way are dropped unanswered when a damaged store is replaced** (B12; seeds 307 and 409). One for each replacement, at most. Reported as a rest of W2, and not seen in later runs, but no mend was checked.
3. **A change feed gave local writes before the `reset` for a snapshot that their clients had already read** (D9; seeds 402, 404 and 405). This is W21. It was mended, and not seen again.
4. **A replica that has lost its disk cannot know of writes that no replica in reach holds** (B19, B20; seeds 406 and 512). A depot that was restored from a backup took a sound fellow's word, and said `current` for 4 s
   without some 5,000 writes that only trains out of reach had. In 512 a wiped depot did likewise, for 7 s. The rules allow it, and nothing short of waiting for every train prevents it. The checker still counts it as broken.
5. **The first storms could not converge in time** (B13, B15, D23; seed 304), since 700 MB take over three minutes at 30 Mbit/s. That was the checker's fault, and a storm's depots now have 1,000 Mbit/s.
   In the second run of that seed, 77 stand-ins had not finished a minute after healing (B10). They were advancing steadily, at a load of 130 to 200, so overload may explain it. Seed 306 passed.
6. **A request that needs a damaged part of the store gets 503** (B12, B14; seed 307). That is one of the conflicts in the README. It is since reported apart, as `B12-damaged`, unless most records are refused or the write is a plain `latest`.
7. **A false alarm** (D47; seed 408). A snapshot was installed during a clean stop, after the last poll. The checker now also counts the installs that a replica logs.
8. **A depot with one bad block and its peers waited for each other for ever** (B13, B15, D23; seed 420). They needed a snapshot, which ended at that block, and the store was replaced only once a single peer could refill it.
   The session's own mends had caused it: a script with one depot, two trains and one fault passed at 0b2edc2, and failed at 988d70c. It passes at 2d7d6d8, where the seed converges too.
9. **A wall clock that is ahead still lets older `latest` writes win** (D46; seeds 420, 422, 425, 505 and 511), for good and everywhere. This is what is left of W13.
   While a *depot's* clock is ahead, its trains stamp with its time. That came with the mend for slow clocks: seed 302, with 28 wrong clocks, passed before it.
   In seed 420 only a train's clock had been ahead, and a later write on its damaged store won wrongly. By W13's file, a write to a record that cannot be read gets the highest stamp.

W16 was mended at 8658cd1, and no run since has shown it. No fault of the checker's rolls a whole disk image back, which is the part that has no mend.

## A verdict for each promise

| id | while the mends were landing | on the last commit |
|---|---|---|
| B1 | held, 831,344 checks | held, 273,335 checks |
| B2 | held, 1,029 checks | held, 236 checks |
| B3 | held, 1,086,428 checks | held, 380,850 checks |
| B4 | held, 7,625,280 checks | held, 3,124,081 checks |
| B5 | held, 839,473 checks | held, 275,971 checks |
| B6 | held, 7,625,865 checks | held, 3,124,297 checks |
| B7 | held, 5,805 checks | held, 1,997 checks |
| B10 | **broken** in 304 | not reached |
| B11 | **broken** in 301 | held, 188,564 checks |
| B12 | **broken** in 307, 409 | held, 394,189 checks |
| B13 | **broken** in 304, 304, 420 | held, 24 checks |
| B14 | **broken** in 307 | held, 145,340 checks |
| B15 | **broken** in 304, 304, 420 | held, 24 checks |
| B16 | held, 149,571 checks | held, 49,550 checks |
| B18 | held, 882,164 checks | held, 292,264 checks |
| B19 | **broken** in 305, 308, 402, 406, 409, 411, 413, 415, 418, 422, 423 | **broken** in 512 |
| B20 | **broken** in 308, 406, 423 | **broken** in 512 |
| B21 | held, 844,105 checks | held, 284,225 checks |
| B22 | held, 12,400 checks | held, 5,646 checks |
| D1 | held, 879,097 checks | held, 290,782 checks |
| D2 | held, 25,084 checks | held, 8,533 checks |
| D3 | held, 90,967 checks | held, 35,434 checks |
| D4 | held, 24,561,393 checks | held, 8,753,910 checks |
| D5 | held, 414,771 checks | held, 145,089 checks |
| D6 | held, 62,212 checks | held, 21,897 checks |
| D7 | held, 48,008 checks | held, 14,604 checks |
| D8 | held, 390 checks | held, 193 checks |
| D9 | **broken** in 402, 404, 405 | held, 3,395,145 checks |
| D10 | held, 78,794 checks | held, 25,205 checks |
| D11 | held, 34,020,024 checks | held, 11,888,000 checks |
| D12 | held, 815,166 checks | held, 268,941 checks |
| D13 | held, 815,166 checks | held, 268,941 checks |
| D14 | held, 815,166 checks | held, 268,941 checks |
| D15 | held, 683 checks | held, 240 checks |
| D16 | held, 1,377,183 checks | held, 462,600 checks |
| D17 | held, 949,417 checks | held, 314,129 checks |
| D18 | **broken** in 301 | held, 216 checks |
| D19 | held, 8,382,471 checks | held, 3,415,551 checks |
| D20 | held, 1,617,311 checks | held, 539,593 checks |
| D21 | held, 572,975 checks | held, 185,182 checks |
| D22 | held, 416,516 checks | held, 124,261 checks |
| D23 | **broken** in 304, 304, 420 | held, 24 checks |
| D26 | held, 3,311 checks | held, 1,102 checks |
| D27 | held, 204 checks | held, 72 checks |
| D28 | held, 1,664 checks | held, 484 checks |
| D29 | held, 4,165 checks | held, 781 checks |
| D30 | held, 161,715 checks | held, 52,824 checks |
| D31 | held, 8,086 checks | held, 2,221 checks |
| D32 | held, 11 checks | held, 5 checks |
| D44 | held, 82,877 checks | **broken** in 505 |
| D45 | held, 12,856 checks | held, 10,955 checks |
| D46 | **broken** in 415, 420, 422, 425 | **broken** in 505, 511 |
| D47 | **broken** in 408 | held, 11,507 checks |
| D48 | **broken** in 307 | held, 112,772 checks |
| D49 | **broken** in 301 | held, 145,311 checks |
| D50 | held, 33 checks | held, 11 checks |

## The promises that it cannot decide

The list says [what is aimed at each](first.md#what-is-aimed-at-the-rest). The session's lead, and not this helper, ran the reproducers and the whole of `audit/run` (seed 740377966), on 897b68f and at a load of 100 to 200.
A few scripts had been corrected first, as their bugs' files say. **None of this was repeated on the last commit.**

- **Reproducers: 98 of 105 passed.** These failed: `current-after-a-suspend` (W15, mended afterwards), `handshake-storm-never-ends`, `batch-of-small-puts-is-refused-with-room`, `writes-to-a-huge-record-hold-up-all-others`,
  `interrupted-snapshot-starts-over-for-ever`, `full-link-falls-silent` and `train-behind-its-neighbours-cutoff-never-converges`. The storms ran at their default sizes, and not at 700 trains.
- **Scenarios: 87 of 99 passed, 10 failed, and 2 did nothing.** `wall_clocks_years_apart` checked no claim on this machine, and `mixed_fleet` had no previous release. This helper ran that on 2d7d6d8, against 0b2edc2 and against 9e0b540, and both passed.
- The lead ran the ten again, with the same seed, after some scenarios had been brought into line with the new rules. `undoing_a_mistake`, `lone_depot_wiped`, `root_wiped_again_and_again`, `wiped_root`, `wiped_root_with_tls` and `every_depot_wiped` then passed, as did `a_large_yard_with_tls`,
  in which 4 MB had crossed the yard's link twice. `a_queue_at_an_unstated_rate` **failed both times**: a queued train's `wait_for=peer` timed out, and half were not current early. `twice_abandoned_between_partitioned_depots` and `prepared_snapshots` passed the second time, at a lower load.

| id | verdict |
|---|---|
| B8 | **broken**: a train that lists only a neighbour, and is below its cutoff (C31) |
| B10 | **broken**: the storm of handshakes (C16). Uploads no longer kill a depot |
| D25 | **broken**: an interrupted whole snapshot starts over for ever (C22). Two scenarios' transfers ended in time only at a lower load |
| D34 | **broken**: one batch held up every other write for 15 s (C28) |
| D24 | held, but for C31 |
| B9, B17, D33, D35 to D43, D51 to D56 | held in what was aimed at them. The attacks on the mends found more, which this check did not try: see the README's known issues, above all for B17, D33, D42 and D43 |

Of the promises that held in the histories, the same runs break B14 (C26) and D26 (C33, and `a_queue_at_an_unstated_rate`).
