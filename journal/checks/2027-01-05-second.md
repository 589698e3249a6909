# The second check of 5 January 2027

Someone who wrote none of the product's code held it against [the list of promises](../../audit/history/PROMISES.md) again, while the bugs that [the first check](2027-01-05.md) left open were being mended.
Every replica was a process of its own, mostly on 7 to 14 busy cores of a machine of 32. The load is the whole machine's, at a run's start and end. Every run is here, the failed ones too.

**In short.** On the last commit, ten runs with every known fault lost no write that was bound to survive, and always ended with identical data. Four broke nothing. B11 held in all ten, and D18 in the nine that checked it.
Three refused scans beside a damaged table (finding 1), two left every depot `restoring` (finding 10), and in one a wiped depot answered for 2 s without writes that it had held (B19, B20; finding 6).
Three faults that the mends had caused were found and mended on the way (findings 3, 5 and 11). The runs' few processes and small data say little about the promises on load.

## The scenarios for separate machines

All ran on 3e1448c, which is 85565ec with the link version raised, and the files in `scenarios/` are unchanged. **Every claim of the rig held in every run.**
For power cuts, each host was a network namespace with an ext4 file system of its own, which was shut down without flushing. That drops what was not synced, but tears no sector.

| scenario | seed | scaled down to | load |
|---|---|---|---|
| `faults` | 601 | as it is | 24–55 |
| `chaos`, `chaos-yard`, `reclaim` | 604, 605, 606 | as they are | 64–130 |
| `upgrade`, from 0.1.0 (9e0b540), 0b2edc2 and 85565ec | 602, 603, 618 | as it is | 55–100 |
| `power-cuts` | 610 | a quarter of the rate and assets. 22 blind cuts, each of three replicas | 46–67 |
| `power-cuts-snapshot` | 611 | a third. 27 cuts of trains: 20 within 0.3 s of an install's start, and 7 within 4 s of a snapshot's | 67–94 |
| `power-cuts-compacted` | 612 | a third. 14 cuts: 11 within 0.2 s of an install's start, and 3 within 4 s of a transfer's | 94–51 |
| `shared-uplink-yard-small` | 613 | as it is. All 13 trains came by delta, in 23 s at worst | 51–88 |
| `shared-uplink-20min-small` | 614 | a quarter of the trains and rates. All 10 came by delta, in 35 s at worst | 88–75 |
| `rehearsal` | 615 | 4 depots and 44 trains, of which 14 return | 100–273 |
| `evening` | 616 | 3 depots, 18 trains of which 12 return, and a twentieth of the rates | 273–57 |
| `storm-240` | 617 | 3 depots, 21 trains of which 12 return, and a twentieth of the rates | 57–124 |

At these sizes the last three say nothing about B10. Not run: `storm` and `evening-real-data`, which need 150 machines, and 42 disks of 24 GB; and the other `shared-uplink` files, `storm-240-slow`, `smoke`, `steady` and `crowd`, for lack of cores and time.

Of the audit, `wall_clocks_years_apart` (seed 607) passed on that commit, and so did `mixed_fleet` against 0.1.0 (608) and 0b2edc2 (609).

## The histories

`check-history` now asks RocksDB which keys its damage has made unreadable, and excuses a 503 only for a request that overlaps them. Three new spoilers of that were caught.
A refused scan still counts as reaching the end of its collection, a query as needing all of it, and a read error as covering the whole store.

    audit/history/check-history --seed N OPTIONS

| seed | commit | options | load | writes | stops / power cuts / lost disks / damage / wrong clocks | broken |
|---|---|---|---|---|---|---|
| 620 | 3e1448c | `--with damage-store,depot-disk,many-disks --mostly damage-store --without wipe,old,backup --round 40 --trains 5` | 55–46 | 24,490 | 35 / 10 / 0 / 16 / 0 | none. The oracle still excused finding 1 |
| 621 | 3e1448c | `--with damage-store,depot-disk,many-disks --mostly damage-store --without wipe,old,backup --round 40 --trains 5` | 125–130 | 23,077 | 35 / 8 / 0 / 15 / 0 | B12. Finding 1 |
| 622 | 3e1448c | `--seconds 40 --with storm --without wipe,old,backup` | 109–208 | 17,828 | 8 / 5 / 0 / 0 / 0 | B10. Finding 7 |
| 622 | 3e1448c | `--seconds 40 --with storm --without wipe,old,backup` | 96–83 | 21,243 | 7 / 4 / 0 / 0 / 0 | B10. Finding 7 |
| 631 | c43effa | `--with known` | 79–77 | 59,375 | 23 / 8 / 5 / 2 / 1 | B16 B18 D1 D16. Finding 2 |
| 632 | c43effa | `--with known` | 77–75 | 37,657 | 29 / 7 / 2 / 6 / 1 | none |
| 633 | c43effa | `--with known` | 75–90 | 33,820 | 26 / 9 / 2 / 3 / 1 | B1 B5 B18 B21 D1 D9 D12 D13 D16. Finding 3 |
| 634 | c43effa | `--with known` | 90–108 | 23,711 | 28 / 8 / 6 / 2 / 2 | none |
| 635 | 5013bf8 | `--with known --without clock-behind` | 108–74 | 75,069 | 26 / 11 / 2 / 2 / 0 | B19 B20. Finding 6 |
| 636 | 5013bf8 | `--with known --without clock-behind` | 74–59 | 36,052 | 27 / 9 / 2 / 1 / 2 | D46. Finding 4 |
| 637 | 5013bf8 | `--with known --without clock-behind` | 59–58 | 26,949 | 29 / 10 / 7 / 5 / 2 | B12. Finding 1 |
| 638 | 5013bf8 | `--with known --without clock-behind` | 58–74 | 54,629 | 30 / 11 / 4 / 2 / 0 | B12 D28. Findings 1 and 5 |
| 641 | 16b1fad | `--with known` | 102–186 | 23,874 | 34 / 10 / 5 / 3 / 3 | none |
| 642 | 16b1fad | `--with known` | 186–149 | 33,266 | 31 / 10 / 7 / 1 / 2 | B19 B20. A false alarm: finding 9 |
| 643 | 16b1fad | `--with known` | 149–170 | 36,026 | 28 / 7 / 8 / 3 / 2 | none |
| 644 | 16b1fad | `--with known` | 170–155 | 35,022 | 31 / 6 / 12 / 1 / 1 | none |
| 645 | 16b1fad | `--with known` | 155–95 | 27,476 | 30 / 11 / 7 / 1 / 1 | none |
| 646 | 16b1fad | `--with known` | 95–241 | 26,813 | 34 / 9 / 3 / 5 / 2 | D28. Finding 5 |

On the last commit, which is 69c1e78. All but the storm could use all 32 cores:

| seed | commit | options | load | writes | stops / power cuts / lost disks / damage / wrong clocks | broken |
|---|---|---|---|---|---|---|
| 622 | 69c1e78 | `--seconds 40 --with storm --without wipe,old,backup` | 28–21 | 8,862 | 8 / 5 / 0 / 0 / 0 | none. Finding 7 |
| 651 | 69c1e78 | `--with known` | 80–34 | 26,209 | 27 / 13 / 0 / 4 / 0 | none |
| 652 | 69c1e78 | `--with known` | 96–50 | 24,420 | 31 / 8 / 3 / 5 / 2 | B12. Finding 1 |
| 653 | 69c1e78 | `--with known` | 96–71 | 27,673 | 24 / 7 / 1 / 1 / 1 | B12. Finding 1 |
| 654 | 69c1e78 | `--with known` | 95–39 | 49,037 | 33 / 10 / 6 / 4 / 1 | none |
| 655 | 69c1e78 | `--with known` | 94–50 | 27,527 | 31 / 8 / 5 / 4 / 2 | none |
| 656 | 69c1e78 | `--with known` | 17–96 | 18,364 | 16 / 2 / 4 / 4 / 0 | D23. Finding 10. It never came to rest, so D18 was not checked |
| 657 | 69c1e78 | `--with known` | 17–94 | 22,240 | 30 / 10 / 5 / 2 / 1 | B19 B20. Finding 6 |
| 658 | 69c1e78 | `--with known` | 17–95 | 18,713 | 28 / 7 / 7 / 4 / 0 | B12. Finding 1 |
| 659 | 69c1e78 | `--with known` | 17–98 | 46,097 | 32 / 12 / 5 / 2 / 2 | D23. Finding 10 |
| 660 | 69c1e78 | `--with known` | 17–96 | 21,192 | 35 / 12 / 5 / 3 / 2 | none |
| 661 | 69c1e78 | `--seconds 180 --mostly power,trap --every 1` | 17–80 | 29,905 | 100 / 86 / 1 / 0 / 0 | none |

## Findings

1. **One table that cannot be opened fails every scan and query** (B12), in every collection, even if it holds no record. `bad-label-table-refuses-every-scan` shows it; the script's first form made too few tables, and passed. **Open,** as a part of W2.
2. **Two short read errors, 30 s apart, made a depot give up its sound store** (B16). The other breaks of that run are the oracle's: it bounded two right answers by the empty map that followed. Without those polls the history passes. A mend landed, and no later run showed it.
3. **A slow clock pushed the whole fleet's stamps up to 33 s ahead,** so that older `latest` writes hid newer ones, in any record and for good. The mend of W13 had caused it: a script failed on c43effa, and passed on 85565ec. The script passes on the last commit.
4. **A train followed a depot whose clock was a day ahead,** for its first second there, though that depot was linked to a fellow with the right time (D46). A mend landed, and no later run showed it.
5. **One refused read of the log stopped a depot** (D28). The mend of L4 had put a read on the path of a commit. A mend landed after 16b1fad, and no later run showed it.
6. **A depot with an old disk said `current` for 0.8 s without writes that it had held** (B19, B20). It took the word of a fellow that lacked them too, and to which a linked train had already announced them. That is W22, but something in reach did know. A mend landed for the asker's own writes.
   **It is open for other writers':** in seed 657 a wiped depot took the word of a fellow that had been linked for 3 s to the train that held them.
7. **The storm's uploads were not over a minute after healing** (B10): 144 of 175 stand-ins were left while four other runs shared the seven cores, and 12 when one did. The depot lived, and advanced steadily. On the last commit, with 14 quiet cores, the seed passed.
8. **Beside a flood, an honest client's new connection was closed unanswered** (D34), once in about 470 floods of `rig flood --heap 448` (seed 848381071239, on 3e1448c). That flood alone, run twice, did not repeat it. A mend landed, and the flood was not run again.
9. **A false alarm** (B19, B20). The checker had destroyed both disks that held those writes, and still demanded them. It now asks only for writes that some replica still has. With that the history passes, and that of 635 still fails.
10. **If every depot loses its disk while one lists an address that never answers, all stay `restoring`** (D23), though they hold every write. The rule on empty depots wants every peer to have answered, and the status names the address.
    `dead-address-keeps-all-depots-restoring` shows it, on 85565ec too. Taking the address out ends the wait at once. **Open.**
11. **A train that had left in the middle of a snapshot held back reclaiming for over 70 s** (D54; `interrupted_whole_snapshots`), with `--reclaim-after 10s`. The mend of C22 had caused it. The scenario passes on the last commit.

## A verdict for each promise

By the histories:

| ids | while the mends were landing | on the last commit |
|---|---|---|
| B1 B5 B21 D9 D12 D13 | **broken** in 633 | held |
| B2 B3 B4 B6 B7 B11 B13 B14 B15 B22 D2 D3 D4 D5 D6 D7 D8 D10 D11 D14 D15 D17 D18 D19 D20 D21 D22 D26 D27 D29 D30 D31 D32 D44 D45 D47 D48 D49 D50 | held | held |
| B10 | **broken** in 622, 622 | held |
| B12 | **broken** in 621, 637, 638 | **broken** in 652, 653, 658 |
| B16 | **broken** in 631 | held |
| B18 D1 D16 | **broken** in 631, 633 | held |
| B19 B20 | **broken** in 635, 642 | **broken** in 657 |
| D23 | held | **broken** in 656, 659 |
| D28 | **broken** in 638, 646 | held |
| D46 | **broken** in 636 | held |

For the rest, scripts were written for this check, and run on 3e1448c. They are not in the project.

| id | what was tried | verdict |
|---|---|---|
| B8, B9, D25, D54 | A log of 8 MB was cut ahead of a slow delta four times, and each became a snapshot, with no hole. An absent train pinned the log for 11 s, learnt of its gap in 0.3 s, and finished through 7 cuts and kills. A first run had no second train, so the depot rightly kept its only copies, and it missed its case. | held |
| B17, D56 | Two trains were killed 45 times each, with their indexes' files spoilt, and one was wiped three times. The newest map kept 3 entries, and every query was right. | held |
| D24 | A chain of four neighbours with no depot, eight kills, and then only the last reaches one. | held |
| D32, D35, D53 | Folders of 0.1.0, 0b2edc2 and 85565ec, killed with unsent writes, and their backups: equal digests and exports. Exports and backups that failed part way left the old file. | held |
| D36, D52, D41 | 8 unsafe starts, 4 uses of a busy or foreign folder, and 577 requests with foreign origins or hosts, over every route. | held |
| D37, D38, D51 | A foreign certificate and a foreign list; a revocation two links away, through an older list, a kill and a wipe; half a new key. | held |
| D39, D43, D55 | Two fleets, exit codes, answers that a proxy lost, and 3,805 calls of the Java client's `update` through resets and kills. None was applied twice, or lost once confirmed. | held |
| D40 | 1,221 tries over every route with too weak a token or a ticket; expired tickets; feeds, WebSockets and waiting requests whose token was withdrawn. | held |
| D42 | 118 pieces of a real link were spoilt, dropped or repeated. The other link stayed up, and the fleet converged. | held |
| D33, D34 | `rig flood`, as above. The replica lived. | D33 held. D34 **broken** once: finding 8 |

## The reproducers and the audit

Both ran in full on 16b1fad, at once and beside the histories, on 14 cores. **Neither was repeated in full on the last commit.**

- **Reproducers: 104 of 105 passed,** each in its default mode, with the corrections of the first check. `handshake-storm-never-ends` (B10) took 78 s, at a load of 217. On the last commit, which has its mend, it passed in 44 s at a load of 17.
- **Scenarios: 96 of 101 passed** (seed 640, with 85565ec as the previous release), and every claim was checked. `interrupted_whole_snapshots` is finding 11. The other four failed at a load of 100 to 240.
  To test whether that was the cause, they were run once more on the same commit and seed, at a load of about 40, and all passed. No wrong answer or lost write was among the failures.

| scenario | how it failed | what its logs show |
|---|---|---|
| `compacted_between_partitioned_depots` | The depots took a snapshot. | The scenario healed their link 29 s after the train came, and by then a depot had begun to take the train's copies, as the rule wants. |
| `twice_abandoned_between_partitioned_depots` | A compacted transfer began late, and the last delta did not end in 180 s. | Slow writing had let the gap grow to 369,000 writes, on a capped link. |
| `a_large_yard_with_tls` | 4 MB crossed the yard's link three times, and a healed train did not reach its depot in 60 s. | Links between trains, through the audit's own proxies, fell silent 56 times in those minutes. That points to starved proxies, but does not prove it. |
| `prepared_snapshots` | Three snapshots did not end in time. | Not examined. By the status, each was still arriving. |

Of the promises that the histories cannot decide, these break none but B10 and D54, as above, and at that load D24 and D25.

## Random fleets

These were run by one of the code's authors. A seed replays only on its own commit.

| commit | first seed | seeds | failed |
|---|---|---|---|
| 3e1448c | 560000000 | 20,000 | 7: two like C36, two of W23, two that were slow under load, and one wrong count. The last three are in [the suspicions](../suspicions.md#not-settled-yet). |
| 3e1448c, `--store` | 550000000 | 200 | none |
| e89fc7a, with a stricter operator | 570000000 | 3,000 | 2, like C36 |
| eded361 | 580000000 | 6,000 | 1, slow under load |
| eded361, `--store` | 581000000 | 200 | none |
| 3df5231, the last code | 590000000 | 8,000 | none |
| 3df5231, `--store` | 591000000 | 300 | none |
