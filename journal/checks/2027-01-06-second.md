# The second check of 6 January 2027

Someone who wrote none of the product's code held it against [the list of promises](../../audit/history/PROMISES.md) again, as the mends that followed [the first check](2027-01-06.md) landed, and then on the last code, 13c66baf.
Every replica was a process of its own. The load is that of the whole machine of 32 cores, at a run's start and end. Every run is here, the failed ones too, and no seed was run twice.

**In short.** On the last code, twelve runs lost no write that was bound to survive, gave no wrong answer, and always had identical data within the minute. But **only one of the ten with every known fault broke nothing.**
Nine refused writes with room on the disk (finding 1), and in two of those, depots stayed `restoring` (finding 2). Both are costs of this session's mends of wrong answers. Eight or nine processes with small data say little about the promises on load.

These runs had an operator that would also accept the loss of an unanswered write at a destroyed end of the log. That was [judged less strict, and undone](../changed-tests.md#from-9c58d54e-on) afterwards. It can have hidden a wrong wait (D23) in that case.

## On the last code

    audit/history/check-history --seed N OPTIONS

| seed | commit | options | load | writes | stops / power cuts | broken |
|---|---|---|---|---|---|---|
| 7501 | 13c66baf | `--with known` | 20–102 | 30,081 | 38 / 16 | B14 |
| 7502 | 13c66baf | `--with known` | 20–90 | 17,638 | 37 / 12 | none |
| 7503 | 13c66baf | `--with known` | 20–85 | 19,777 | 30 / 12 | D23 B14-refill |
| 7504 | 13c66baf | `--with known` | 20–112 | 22,831 | 34 / 10 | B14 |
| 7505 | 13c66baf | `--with known` | 20–83 | 28,666 | 31 / 7 | B14 D7 D23 |
| 7506 | 13c66baf | `--with known` | 20–105 | 38,887 | 37 / 14 | B14-refill |
| 7507 | 13c66baf | `--with known` | 112–78 | 25,461 | 37 / 15 | B14-refill |
| 7508 | 13c66baf | `--with known` | 105–78 | 40,125 | 30 / 13 | B14-refill |
| 7509 | 13c66baf | `--with known` | 102–82 | 24,586 | 32 / 11 | B14 B14-refill |
| 7510 | 13c66baf | `--with known` | 90–63 | 23,778 | 35 / 18 | B14 B14-refill |

    audit/history/check-exactly --seed N OPTIONS

| seed | commit | options | load | writes | stops / power cuts | broken |
|---|---|---|---|---|---|---|
| 7601 | 13c66baf | `--with damage-store,wipe,old --mostly damage-store,full --every 2 --without flap` | 83–73 | 21,806 | 23 / 3 | none |
| 7602 | 13c66baf | `--with fsync,eio,wipe,backup --mostly blackout --every 2 --tls` | 85–58 | 20,467 | 88 / 79 | none |

`check-exactly` sends a refused write again until it is taken, so it cannot see finding 1. It lists no dead address.

## Findings

1. **After damage to a store or a log, `keep` writes get 503 though the disk has room** (B14, promise 5). This is W34's mend: the replica refuses a write whose record's old values have yet to come back. One spell lasted about 50 s.
   `B14-refill` is a write to an existing record during a store's refill. Plain B14 is the same refusal after damage to a log, or of a new record (7317), but for finding 4. D7 is the same while the disk was also full. **Open.**
2. **A depot that lists a dead address stays `restoring` on a new or restored disk** (D23), and other depots and their trains wait with it. The data was identical within 5 s each time, and the status names the address.
   W24's mend has widened C39: it took the loss of every depot's disk, and now a hub's is enough, even by the runbook (7313). A narrower rule gave a wrong answer, and was undone. **Open.**
3. **W34's first mend was forgotten at a restart** (7410: B5 B18 D1 D9 D10 D12 D13 D14 D16). A depot gave up its store on a full disk, refused `keep` writes, was killed, and then took them. They replaced nothing, so other replicas showed old fields and false conflicts.
   Mended in e48dc1a0. 7601, which damages stores and fills disks, passed since, but was not shown to reach that case. The README lists what is left of W34.
4. **Two `latest` writes got 503** (7301: B14) during refused reads of a store, after a train's clock had been ten years ahead. It is the first check's finding 4. **Open.**
5. **Sixteen bad bytes in a table's properties cost a train 40 of the 48 records that were asked for** (7311: B12), for 4.5 s. It is the first check's finding 3, and W2. **Open.**

## A verdict for each promise, on the last code

"Held" means in these twelve runs. The bugs in the README's known issues still break some of those promises, in cases that these runs did not reach.

| ids | verdict |
|---|---|
| B1 B2 B3 B4 B5 B6 B7 B11 B12 B13 B15 B16 B17 B18 B19 B20 B21 B22 D1 D2 D3 D4 D5 D6 D8 D9 D10 D11 D12 D13 D14 D15 D16 D17 D18 D19 D20 D21 D22 D26 D27 D28 D29 D30 D31 D32 D43 D44 D45 D46 D47 D48 D49 D50 | held. B12 allows a 503 for a damaged row, which one run met, and finding 5 still breaks it. D43 was checked only for resent requests |
| B14 | **broken** in nine of ten: all but 7502. Finding 1 |
| D7 | **broken** once, in 7505. Finding 1 |
| D23 | **broken** in 7503 and 7505. Finding 2 |
| B8 B9 B10 D24 D25 D33 D34 D35 D36 D37 D38 D39 D40 D41 D42 D51 D52 D53 D54 D55 D56 | **not checked** on the last code: these runs cannot decide them. The first check has a verdict for each, on earlier commits |

## While the mends were landing

`check-history`:

| seed | commit | options | load | writes | stops / power cuts | broken |
|---|---|---|---|---|---|---|
| 7301 | 63f6830d | `--with known` | 20–141 | 35,026 | 28 / 9 | B14 |
| 7302 | 63f6830d | `--with known --mostly damage-log,last-sector,cut-log,damage-store,wipe,old --trains 5` | 20–150 | 18,881 | 31 / 6 | none |
| 7303 | 63f6830d | `--with known` | 141–46 | 45,169 | 31 / 11 | none |
| 7304 | 63f6830d | `--with known --mostly power,trap` | 145–111 | 29,182 | 43 / 37 | none |
| 7310 | 87583fc5 | `--with known` | 43–78 | 27,557 | 33 / 13 | none |
| 7311 | 87583fc5 | `--with known --mostly damage-store,damage-log,cut-log --trains 5` | 43–30 | 22,685 | 46 / 10 | B12 D23 B14-refill |
| 7312 | b2e71f2d | `--with known` | 28–38 | 35,824 | 36 / 14 | B14-refill |
| 7313 | b2e71f2d | `--with known --mostly power,trap` | 28–24 | 14,353 | 32 / 24 | D23 |
| 7314 | b2e71f2d | `--with known` | 24–35 | 11,189 | 15 / 3 | D23 |
| 7315 | b2e71f2d | `--with known --mostly cut-log,last-sector,old,wipe --trains 5` | 24–38 | 25,117 | 36 / 10 | none |
| 7316 | 5c0c3789 | `--with known` | 34–31 | 45,222 | 28 / 12 | B14-refill |
| 7317 | 5c0c3789 | `--with known --mostly damage-store,eio,full --trains 5` | 34–39 | 32,840 | 31 / 7 | B14 D7 B14-refill |
| 7318 | 7c5ea716 | `--with known` | 30–119 | 14,207 | 39 / 11 | B14 B14-refill |
| 7319 | 7c5ea716 | `--with known --mostly runbook,backup,power --trains 5` | 30–159 | 28,702 | 43 / 18 | none |
| 7320 | 131610c6 | `--with known` | 92–56 | 23,869 | 38 / 9 | none |
| 7321 | 131610c6 | `--with known --mostly damage-store,damage-log,cut-log --trains 5` | 92–34 | 23,506 | 50 / 8 | B14 B14-refill |
| 7322 | 4465fcb7 | `--with known` | 27–54 | 39,433 | 27 / 5 | B14 B14-refill |
| 7323 | 4465fcb7 | `--with known --mostly power,trap` | 27–51 | 21,254 | 37 / 28 | none |
| 7330 | fcb068b6 | `--with known` | 3–140 | 41,650 | 29 / 12 | B14 D23 |
| 7331 | fcb068b6 | `--with known` | 3–22 | 30,334 | 33 / 9 | B14 B14-refill |
| 7332 | fcb068b6 | `--with known` | 3–96 | 14,310 | 19 / 7 | D23 B14-refill |

`check-exactly`:

| seed | commit | options | load | writes | stops / power cuts | broken |
|---|---|---|---|---|---|---|
| 7401 | 63f6830d | `--with fsync,eio,no-inodes,damage-store --mostly fsync,eio,damage-store --every 2 --without flap` | 20–145 | 18,983 | 25 / 15 | none |
| 7402 | 63f6830d | `--with wipe,old,backup --mostly wipe,old,backup,blackout --every 1.5 --without flap` | 150–119 | 15,165 | 47 / 37 | none |
| 7410 | 87583fc5 | `--with damage-store,wipe,old --mostly damage-store,wipe --every 2 --without flap` | 43–160 | 21,152 | 25 / 9 | B5 B18 D1 D9 D10 D12 D13 D14 D16 |
| 7411 | b2e71f2d | `--seconds 90 --retention 3600 --without full,flicker --mostly blackout --every 3 --tls` | 28–62 | 19,114 | 56 / 49 | none |
| 7412 | b2e71f2d | `--with fsync,eio,no-inodes --mostly fsync,full,blackout --every 2` | 24–58 | 27,852 | 48 / 29 | none |
| 7413 | 5c0c3789 | `--with clock-ahead,clock-behind,wipe,old,backup --mostly old,backup --every 1.5 --without flap` | 34–50 | 30,670 | 26 / 11 | none |
| 7414 | 7c5ea716 | `--with damage-store,wipe,old --mostly damage-store,wipe --every 2 --without flap` | 30–141 | 20,562 | 19 / 4 | none |
| 7415 | 131610c6 | `--seconds 90 --retention 3600 --without full,flicker --mostly blackout --every 3 --tls` | 92–82 | 15,729 | 55 / 49 | none |
| 7416 | 4465fcb7 | `--with fsync,eio,no-inodes --mostly fsync,full,blackout --every 2` | 27–80 | 26,662 | 40 / 28 | none |
