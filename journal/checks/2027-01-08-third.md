# The third check of 8 January 2027, with scopes, counters and mirrors

A model that wrote none of the product's code held it against [the list of promises](../../audit/history/PROMISES.md), to which it added S7, K1 to K4 and M1 to M6.
Every replica was a process of its own. The first runs had up to 32 cores, three or four at a time, and the later ones had ten, two at a time. Other work shared those cores, and the load is that of the whole machine.
Every run is here, and a seed was run twice only after a fix to the product.

**In short.** The histories found five bugs that lost writes or gave wrong answers, and every one needed a scoped train. Four are fixed. **One is open: after a wrong clock, a `latest` write outside a scope erases newer values** (finding 2). No failure began in the code for counters, sets or `/v1/sync`.
The last check had three fresh histories and a rolling upgrade, and all four passed. Three fixes to the keeping of parcels and to forks landed after it, from 9b846370 to e9681a25, and have had no run.

## The runs

The tool is `audit/history/check-history`, with `--trains 5` unless it plays a story. `ALL` stands for `known,damage-outbox,lose-outbox`, and `APPS` for `files,users,rot,scopes,counters,mirrors`. Nothing was tolerated. A number in brackets names a finding.

| seed | commit | options | load | writes | power cuts | result |
|---|---|---|---|---|---|---|
| 18001 | 0fbfe4d0 | `--with ALL,files,users,rot,scopes --mostly power,trap --every 0.6 --tls` | 25–129 | 26,547 | 54 | passed, though another program took one link's port |
| 18002 | 0fbfe4d0 | `--with files,users,rot,scopes,depot-disk --mostly power,rescope,tunnel --every 0.7 --retention 10 --reclaim-after 10 --tls` | 25–122 | not counted | not counted | the oracle crashed; judged again, **B18 D1 D16 D17** (4) |
| 18003 | 0fbfe4d0 | `--with ALL,files,users,rot,scopes --mostly power,wipe,old,backup,runbook --every 0.7 --tls` | 25–129 | 16,473 | 28 | passed |
| 18004 | 0fbfe4d0 | `--story upgrade --previous (0.3.0) --tls` | 129–131 | 25,680 | 0 | passed |
| 18005 | 0fbfe4d0 | `--with ALL,files,users,rot,scopes --mostly power,damage-log,cut-log,last-sector,damage-store --every 0.7 --retention 10 --reclaim-after 10` | 122–179 | 18,201 | 34 | **B3 B18 D11 D14** and seven more (3) |
| 18006 | 0fbfe4d0 | `--with scopes,depot-disk --mostly power,rescope --every 0.8 --flood 3000 --retention 15` | 129–123 | 20,325 | 42 | **B18 D12** (1), **D1 D16 D17** (4), **S2** (6), and B12 by the oracle |
| 18010 | 0fbfe4d0 | `--with scopes,unscope,counters,mirrors,users --seconds 40 --round 40 --mostly rescope --every 1.5` | 191–144 | 6,075 | 2 | **B18 D1 D16 D17** (4), and B12 by the oracle |
| 18011 | 3ae5b151 | `--with APPS,unscope --seconds 60 --mostly rescope,tunnel --every 1.2 --tls` | 123–99 | 10,559 | 6 | **B18 D12 D16 K1 M1** (1) |
| 18012 | 3ae5b151 | `--with ALL,APPS --mostly power,trap,rescope --every 0.6 --tls` | 123–116 | 17,584 | 40 | **B1 D13 M1** and six more (5), **D28** (8) |
| 18013 | 3ae5b151 | `--with ALL,APPS --mostly power,wipe,old,backup,runbook,rescope --every 0.7 --tls` | 179–99 | 9,088 | 8 | **B13 B15 D23** and fifteen more (7) |
| 18014 | 3ae5b151 | `--with ALL,APPS --mostly power,damage-log,cut-log,last-sector,damage-store --every 0.7 --retention 10 --reclaim-after 10 --tls` | 99–127 | 27,739 | 29 | S2 S3 by the oracle |
| 18015 | 3ae5b151 | `--with ALL,APPS,unscope --mostly power,eio,fsync,full,no-inodes,rescope --every 0.7` | 99–99 | 27,049 | 23 | K1 by the oracle |
| 18016 | 3ae5b151 | `--with depot-disk,APPS,unscope --mostly power,tunnel,partition,rescope --every 0.7 --retention 10 --reclaim-after 10 --tls` | 116–59 | 15,161 | 28 | passed |
| 18021 | b4aab709 | `--with ALL,APPS --without many-disks --mostly power,wipe,old,backup,runbook,rescope --every 0.7 --round 40 --tls` | 53–81 | 40,171 | 24 | **D46 M1** (2) |
| 18022 | b4aab709 | `--with ALL,APPS,unscope --mostly power,damage-log,cut-log,damage-store,rescope --every 0.7 --retention 10 --reclaim-after 10 --tls` | 99–76 | 29,118 | 32 | passed |
| 18023 | ea01ef92 | `--with depot-disk,scopes,unscope,counters,mirrors --mostly power,rescope --every 0.8 --flood 3000 --retention 15 --tls` | 76–98 | 24,021 | 43 | D47 by the oracle |
| 18024 | ea01ef92 | `--story replace-depots --with files,users,counters,mirrors --tls` | 81–83 | 38,395 | 0 | passed |
| 18025 | ea01ef92 | `--with ALL,APPS --without many-disks --mostly power,clock-behind,clock-ahead,rescope --every 0.7 --tls` | 98–65 | 29,022 | 35 | **D44 D46 D57 M1** (2) |
| 18026 | 52c2ea45 | `--with ALL,APPS --mostly power,damage-store,damage-outbox,lose-outbox,rescope --every 0.7 --retention 10 --tls` | 65–52 | 20,270 | 32 | passed |
| 18027 | 52c2ea45 | `--with depot-disk,flap,files,users,rot,counters,mirrors --without scopes --mostly power,trap --every 0.6 --seconds 90 --round 90 --tls` | 83–33 | 12,734 | 50 | passed |
| 18002 | 52c2ea45 | `--with files,users,rot,scopes,depot-disk --mostly power,rescope,tunnel --every 0.7 --retention 10 --reclaim-after 10 --tls` | 32–83 | 14,579 | 28 | passed |
| 18005 | 52c2ea45 | `--with ALL,files,users,rot,scopes --mostly power,damage-log,cut-log,last-sector,damage-store --every 0.7 --retention 10 --reclaim-after 10` | 32–67 | 16,149 | 32 | **B12** (9) |

### The last check

| seed | commit | options | load | writes | power cuts | result |
|---|---|---|---|---|---|---|
| 18031 | 792b18f9 | `--with ALL,APPS --without many-disks --mostly power,trap,rescope,wipe,old --every 0.6 --seconds 90 --round 90 --tls` | 83–98 | 15,240 | 23 | passed |
| 18032 | 792b18f9 | `--with ALL,APPS,unscope --mostly power,damage-log,cut-log,damage-store,rescope --every 0.7 --seconds 90 --round 90 --retention 10 --reclaim-after 10 --tls` | 67–102 | 12,242 | 23 | passed |
| 18033 | 792b18f9 | `--with depot-disk,APPS,unscope --mostly power,tunnel,partition,rescope --every 0.7 --seconds 70 --round 70 --retention 10 --reclaim-after 10 --tls` | 102–70 | 12,369 | 21 | passed |
| 18034 | 792b18f9 | `--story upgrade --previous (0.3.0) --tls` | 98–67 | 25,498 | 0 | passed |

## Findings in the product

1. **A patch outside a scope erased fields that it did not name.** It needed no fault. A scoped train put `a` and `c`, set `b`, and removed `b`, and the depot then showed an empty record, in four tries of four. In 18011 a `$pull` likewise erased two of a depot's confirmed increments. The train had listed what its write replaced from the part of the record that it happened to have. b4aab709 fixed it, and those four tries then passed.
2. **One wrong clock puts every later write outside a scope as far ahead. This is open.** A `latest` delete hid writes that were made 10 s after it, in a record that the wrong clock had never touched. It came with the fix for finding 5. `audit/known/run W13` shows it.
3. **A scoped train took its own writes for a fork.** Its log had lost its end in a tunnel. Its writes outside the scope had left no trace in its store, so it saved them again under new tags, and replaced and deleted values came back on every replica. d7823b93 fixed it, and the seed's second run had no such verdict.
4. **After a widening, indexed queries missed records,** also at rest. The simulator found this at the same time, and 5938d77c fixed it. 18002 then passed.
5. **A `latest` write outside a scope was lost under a value that it followed,** when the train's clock was behind. 1275aa98 is aimed at it, and no later run showed it.
6. **A narrowed scan got 421 when the scope changed while it waited.** 3ae5b151 made that a 503.
7. **The fleet did not come to rest after all three depots lost their disks within 22 s.** Some writes were destroyed, and the oracle does not model what `accept-loss` then gives up, so I read only samples of those verdicts. Four trains' roll calls waited for parked writes that needed `--force`, which the checker's operator never gives. A scoped train waited for a depot that held all that it had seen, and none could exist. That is now a known issue with a remedy.
   One sample is unexplained. For about 2 s after `accept-loss`, replicas showed a record as gone, although its `PUT` from outside a scope was not yet shown. My guess is that the removal was released before the write. Two trials without faults, and a stricter rule in the oracle, did not find it again.
8. **A replica that was killed in mid-install could not start on a disk with no inodes.** Its reserve holds only bytes. This is open.
9. **Sixteen bad bytes in a table's properties made 188 of 314 records answer 503,** for 110 s, until the train was refilled. No answer was wrong. This is open.

Two known issues of counters were met too, and fail no run. A counter that was set from outside a scope, or by a damaged replica, kept increments that it should have cancelled. A replica on an empty disk refused `$inc`. Neither has a proof.

## The review of the rules for scopes

They did judge reads, writes and feeds, and caught findings 1, 3 and 4. But a train could have passed by naming too few ranges in its header, or by refusing any read after a change of scope. No spoiler covered a forgotten scope, or a write or delete outside it. [Those rules are now stricter](../changed-tests/checker.md#scopes-counters-and-mirrors).

`--spoil` has 20 new spoilers: seven for scopes, seven for counters and sets, and six for mirrors. The oracle caught all 59, old and new, on the record of 18010. It first put one down to B12 in place of S2, which was corrected.

## Failures that were the checker's

Each run counts as failed above. Its record was judged again by the corrected oracle, and those verdicts went. 18014, 18015 and 18023 then broke nothing.

- **B12 in 18006 and 18010.** After two changes of scope, a train may hold nothing of a collection that each scope has part of.
- **K1 in 18015,** and in part in 18011. Two concurrent `$set`s rightly leave a conflict.
- **S2 and S3 in 18014.** A scoped train that is restored from a full backup is full for a while.
- **D47 in 18023.** A train that becomes full starts its log afresh.

## What this does not show

- Ten processes with small data say little about load.
- No history has a grant, a tablet, the PostgreSQL mirror, a thief, or a machine that is reverted with its memory. So they say nothing of real forks, and show only that seals let honest writes through. Substamps are checked only as far as wrong clocks reach them.
- No counter is set with `latest`, or meets a value of another type. A needless reset of a mirror fails a run only at rest.
- `check-exactly`, `check-the-rest` and the scripts of earlier bugs were not run.
