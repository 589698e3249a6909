# The fourth check of 8 January 2027, with grants, PostgreSQL and tablets

A model that wrote none of the product's code held it against [the list of promises](../../audit/history/PROMISES.md), to which it added D89 to D91, S8 to S10, K5 and M7 to M10. Every run is here. A seed was run twice only after a fix to the product.

**In short.** The goal of ten clean histories with 300 power cuts was missed. The final check had nine fresh histories with every feature, and 210 power cuts. Six passed. Three failed, by refusals, a tablet that stopped syncing, and a feed that repeated a write. None of the nine lost a write or showed a wrong value.
They ran on six commits, and only 19033 and 19034 on the last that changes the product, 671bd27b. The rolling upgrade passed there too. One wrong answer from an earlier run is still open (finding 6).

## The runs

The tool is `audit/history/check-history --trains 5`, unless another is named. `ALL` stands for `known,damage-outbox,lose-outbox`, and `APPS` for `files,users,rot,scopes,unscope,grants,counters,mirrors,postgres,tablets`. Nothing was tolerated. A number in brackets names a finding.
The runs had 8 to 12 cores, which other work shared. The load is that of the whole machine, which has 32.

### While the protocol still changed

| seed | commit | options | load | writes | power cuts | result |
|---|---|---|---|---|---|---|
| 19001 | 86d23b63 | `--with APPS --seconds 45 --round 45 --mostly rescope,tunnel --every 1.5 --tls` | 80–102 | 19,126 | 6 | **D11 K2**, by the checker (10) |
| 19002 | 86d23b63 | `--with ALL,APPS --without many-disks --seconds 60 --mostly power,rescope,tunnel,partition --every 0.8 --tls` | 134–164 | 10,601 | 14 | **M8** (1) |
| 19003 | 86d23b63 | `check-the-rest tls` | 47–28 | 70,860 | 0 | passed |
| 19004 | 86d23b63 | `check-exactly --tls --seconds 60 --with damage-store,wipe,old,cut-log,damage-log --mostly damage-store,cut-log,blackout --every 2` | 28–46 | 15,455 | 20 | passed |
| 19005 | 86d23b63 | `audit/run, the 30 scenarios that the list names` | 43–48 |  | 0 | 28 passed, and **two failed** by the checker (10) |
| 19006 | 1beb984b | `--with ALL,APPS --without many-disks --mostly power,clock-behind,clock-ahead,rescope --every 0.6 --tls` | 54–24 | 25,824 | 35 | **B1 B3 D14 K2** and 18 more (2) |
| 19007 | 091b0c63 | `--with ALL,APPS --without many-disks,clock-behind,clock-ahead --mostly power,wipe,old,backup,runbook,rescope --every 0.6 --round 40 --tls` | 28–63 | 30,248 | 30 | **D82 S8** (3) |
| 19006 | 8af02a85 | `--with ALL,APPS --without many-disks --mostly power,clock-behind,clock-ahead,rescope --every 0.6 --tls` | 56–32 | 20,184 | 37 | **D28** (10) |
| 19008 | 7e0a1edd | `--with ALL,APPS --mostly power,damage-log,cut-log,last-sector,damage-store,clock-ahead --every 0.7 --retention 10 --reclaim-after 10 --tls` | 27–41 | 42,844 | 28 | passed |
| 19009 | 5420d642 | `--story upgrade --previous (0.3.0) --tls` | 45–63 | 28,166 | 0 | passed |
| 19010 | c6ade85f | `--with ALL,APPS --without many-disks --mostly power,eio,fsync,full,no-inodes,rescope --every 0.6 --tls` | 57–129 | 29,935 | 33 | passed |
| 19011 | 0aaa048f | `--with ALL,APPS --without many-disks --mostly power,damage-store,damage-outbox,lose-outbox,rescope,clock-behind,clock-ahead --every 0.6 --retention 10 --tls` | 52–53 | 27,909 | 32 | **D1 D14** (6) |
| 19012 | 337b3899 | `--story replace-depots --with files,users,counters,mirrors,postgres,tablets --tls` | 67–100 | 29,099 | 0 | **D61** (4) |
| 19013 | 91efc481 | `--with depot-disk,APPS --mostly power,tunnel,partition,rescope --every 0.6 --retention 10 --reclaim-after 10 --tls` | 32–101 | 19,303 | 29 | **D82 S8** (5) |

### The final check

| seed | commit | options | load | writes | power cuts | result |
|---|---|---|---|---|---|---|
| 19021 | 210e4584 | `--with ALL,APPS --without many-disks --mostly power,trap,rescope --every 0.6 --tls` | 65–101 | 12,635 | 37 | passed |
| 19022 | 30ee488f | `--with ALL,APPS --without many-disks --mostly power,wipe,old,backup,runbook --every 0.6 --tls` | 99–35 | 11,301 | 28 | **B3** (7), **M9** (8) |
| 19023 | 7467e06c | `--with ALL,APPS --mostly power,damage-log,cut-log,last-sector,damage-store --every 0.6 --retention 10 --reclaim-after 10 --tls` | 75–41 | 14,313 | 25 | **D83 D84 S8** (9) |
| 19024 | a762b063 | `--with ALL,APPS --without many-disks --mostly power,clock-behind,clock-ahead,rescope --every 0.6 --tls --seconds 75 --round 75` | 81–41 | 7,190 | 21 | passed |
| 19025 | a762b063 | `--with ALL,APPS --without many-disks --mostly power,eio,fsync,full,no-inodes --every 0.6 --tls --seconds 75 --round 75` | 70–45 | 10,102 | 11 | passed |
| 19026 | 91f36d4f | `--with ALL,APPS --mostly power,damage-store,damage-outbox,lose-outbox,rescope --every 0.6 --retention 10 --tls --seconds 75 --round 75` | 41–40 | 16,501 | 21 | passed |
| 19030 | 91f36d4f | `--with ALL,APPS --mostly power --every 0.6 --tls --seconds 75 --round 75` | 28–17 | 14,350 | 28 | passed |
| 19033 | 671bd27b | `--with ALL,APPS --without many-disks --mostly power,runbook,partition --every 0.6 --tls --seconds 60` | 17–28 | 16,306 | 16 | passed |
| 19031 | 671bd27b | `--story upgrade --previous (0.3.0) --tls` | 35–50 | 24,843 | 0 | passed |
| 19034 | 671bd27b | `--with ALL,APPS --mostly power,rescope --every 0.6 --tls --seconds 60` | 22–43 | 6,605 | 23 | **D84** (5) |
| 19012 | 671bd27b | `--story replace-depots --with files,users,counters,mirrors,postgres,tablets --tls` | not noted |  | 0 | not judged (4) |

Two fleets with every workload need more than ten shared cores. Runs 19021 to 19023 took 19 to 32 minutes each in place of seven, and their clients wrote about half as much. So the later seeds were given one round in place of two, before they had run. One round of 19023 came to rest after 59.6 s.

## Findings

These five are fixed:

1. **A tablet's retried edit brought a deleted record back.** Two trains had each saved it. This was a known issue. 115efe29 and e494f712 are aimed at it, and M8 held in every later run.
2. **Replicas found forks that did not exist,** four times, each just after a restart and some time after a wrong clock. They saved old writes again, so deleted values came back for good, and an increment counted twice. A raised write also showed three times, as conflicts. The authors put both down to what 39aa4e9a fixed, and neither came again.
3. **The holder of a grant answered every user with 401.** It had deleted its list of users on a full disk, and then lost its power. It now answers 503, and saves the list once there is room.
4. **A clean stop did not wait for files.** Under uploads, two depots of three said `not handed over` within 2 s, where they may wait for 15. 17961ae4 is the fix. On 671bd27b all three depots of that story handed over, and the fleet came to rest. Time ran out before the oracle had judged the rest of that record.
5. **The holder of a grant answered valid users with 401** for some seconds, after it moved between depots with concurrent lists of users. 671bd27b makes that a 503, which the oracle still counts as a failure. Run 19034 failed by two such refusals within a second. I take them for this case, and did not trace them.

These four are open, and have no script in `audit/known`:

6. **A writer's put leaves its own earlier value as a conflict, if that value was raised.** A scoped train wrote outside its scope, to a record that a wrong clock had written, and a depot raised that write. The train later held the record and put it again, and the overwritten value stayed. This is a wrong answer.
7. **A write outside a scope was raised, although no wrong clock had written its record.** Feeds gave it again under two more tags. The request had taken 1.4 s on the starved machine, and my guess is that this made its stamp look old. The values were right.
8. **A tablet that reaches only trains can stop syncing.** Its checkpoint came from a train that was then wiped with unsent writes. The other full train in its reach was `current`, and gave no reset in 120 s. By my reading of `GivenUpWrites`, a train gives up another's writes only if that writer is retired. The tablet said `disconnected`, and its edits were delivered.
9. **The holder of a grant loses its users when its log is set aside,** and answers them with 503 until it meets a depot. Its store was sound. No removed user got in.

And these were not the product's:

10. In 19001, the record ended while writes were under way. In the second run of 19006, a depot's port was taken, probably by another test on the machine, so later runs had a network namespace. In 19005, `json_grammar` and `mixed_fleet` demanded what this release changes on purpose. [They were replaced](../changed-tests/checker-4.md), and **the replacements have not been run**.

The oracle reports five exceptions apart, and a run that has them still passes: `B3-raised`, `K3-blind`, `B12-damaged`, `B14-user` and `B14-counter`. The first is new, and is a feed that repeats a blind write after a wrong clock. No run called `accept-loss`.

## That the new checks can fail

Fourteen new spoilers changed the record of 19002: five for grants, three for PostgreSQL, five for tablets and one for counters. Each broke its own promise. The older spoilers were not run again.
Three hand-made histories in `check-the-oracle` pass under the old rules for scoped trains, and fail under the tightened rules.

## The planted bugs

Only the first 14 of 58 were run, at 210e4584, because the cores were needed elsewhere. The named check failed for each. Seven failed within six seeds, and six in their named tests. `file-kept-without-a-sync` failed at seed 43, which passes with nothing planted. That was the only control.

## Rows that no history checks

- `check-the-rest` and `audit/run` have B8, B9, B17, D24, D25, D33 to D43, D51 to D54 and D56. They ran only at 86d23b63, before that day's changes to the protocol.
- No run had `--with storm` (B10), `--story cut-off-depot` (D62, D67) or `--story replace-trains`.
- Only the product's own tests have D55, D66, D68, D80, D81, D87, D88, D90, D91, S9, S10, K5 and M10. So no history has a thief, a machine that is reverted with its memory, or a narrowed grant.
- S6 is judged by a holder's answers, and not by the bytes on its link. M2 misses a deleted record that returns after a move, and M4 is judged only at rest. The tablets run in Node, with IndexedDB in memory, and are judged only at rest.
- Ten processes with small data say little about load.
