# The second check of 8 January 2027, with files and users

A model that wrote none of the product's code held it against [the list of promises](../../audit/history/PROMISES.md), to which it added D71 to D88 for files and users.
Every replica was a process of its own. The first eleven runs began four at a time on all 32 cores, and the others ran three at a time on twelve. Other work shared those cores, and the load is that of the whole machine.
Every run is here, and a seed was run twice only after a fix to the product. [The changes to the oracle](../changed-tests/checker.md#files-and-users) are listed.

**In short.** The last check had ten fresh histories with 404 power cuts, and a rolling upgrade. **Seven histories and the upgrade passed, and three histories failed.** One gave a **wrong answer**: [a replaced value came back](#a-false-fork-brought-a-replaced-value-back). One refused uploads (finding 1), and one left writes unsettled in a mixed fleet (finding 4).
Only two of them, and one repeated seed, had 6ff71ca7, which relays files through neighbours. Changes to fork repair landed after that, and have had no run.

## The runs

The tool is `audit/history/check-history`. `ALL` stands for `known,damage-outbox,lose-outbox`. Nothing was tolerated.

### The first check

| seed | commit | options | load | writes | uploads | power cuts | result |
|---|---|---|---|---|---|---|---|
| 17001 | a93b683f | `--trains 5 --with ALL --mostly power,trap --every 0.6 --tls` | 28–141 | 17,623 | 0 | 56 | passed |
| 17002 | a93b683f | `--trains 5 --with ALL --mostly power,damage-log,cut-log,last-sector,damage-store --every 0.7 --retention 10 --reclaim-after 10` | 28–134 | 20,908 | 0 | 29 | passed |
| 17003 | a93b683f | `--trains 5 --with ALL --mostly power,wipe,old,backup,runbook --every 0.7 --tls` | 28–107 | 14,295 | 0 | 18 | passed |
| 17004 | a93b683f | `--story upgrade --previous (0.3.0) --tls` | 28–112 | 27,953 | 0 | 0 | passed |
| 17005 | a93b683f | `--trains 5 --with ALL --mostly power,damage-store,damage-outbox --every 0.6 --retention 10 --tls` | 134–105 | 14,787 | 0 | 37 | passed |
| 17006 | a93b683f | `--trains 5 --with ALL --mostly power,eio,fsync,full,no-inodes --every 0.7` | 134–108 | 17,249 | 0 | 27 | passed |
| 17007 | a93b683f | `--trains 5 --with ALL --without peerless-depot --mostly power,tunnel,partition --every 0.7 --retention 10 --reclaim-after 10 --tls` | 112–105 | 30,177 | 0 | 28 | passed |
| 17008 | a93b683f | `--trains 5 --previous (0.3.0) --with depot-disk --mostly power,trap --every 0.6 --tls` | 107–113 | 13,351 | 0 | 66 | **D58** |
| 17009 | a93b683f | `--trains 5 --with depot-disk,damage-store --mostly power,trap --every 0.6 --flood 3000 --retention 10` | 108–90 | 13,156 | 0 | 63 | passed |
| 17010 | a93b683f | `--trains 5 --with depot-disk,damage-outbox,flap --mostly power,trap --every 0.6 --tls` | 105–76 | 13,095 | 0 | 66 | passed |
| 17011 | a93b683f | `--trains 5 --with ALL --mostly power,trap --every 0.6` | 113–70 | 15,053 | 0 | 62 | passed |

### With files and users, and after fixes

| seed | commit | options | load | writes | uploads | power cuts | result |
|---|---|---|---|---|---|---|---|
| 17020 | ccb201b0 | `--trains 5 --with files,users,rot --seconds 40 --round 40` | 62–70 | 5,734 | 190 | 4 | passed |
| 17021 | ccb201b0 | `--trains 5 --with ALL,files,users,rot --without many-disks --mostly power,wipe,old,backup,runbook,rot --every 0.7 --tls` | 60–73 | 13,536 | 477 | 25 | passed |
| 17022 | ccb201b0 | `--trains 5 --with ALL,files,users,rot --mostly power,full,no-inodes,flicker,damage-store --every 0.7` | 60–78 | 14,608 | 632 | 23 | passed |
| 17023 | ccb201b0 | `--story replace-depots --with files,users --tls` | 60–83 | 36,872 | 1,503 | 0 | passed |
| 17024 | ccb201b0 | `--trains 5 --with depot-disk,flap,files,users,rot --mostly tunnel,rot --every 4 --tls` | 78–87 | 17,756 | 526 | 6 | passed |
| 17025 | ccb201b0 | `--trains 5 --with ALL,files,users,rot --mostly power,trap --every 0.6 --tls` | 73–83 | 20,063 | 297 | 48 | **B14** |
| 17026 | ccb201b0 | `--story replace-trains --with files,users` | 87–59 | 25,295 | 1,080 | 0 | passed |
| 17027 | ccb201b0 | `--trains 5 --with ALL,files,users,rot --mostly power,damage-log,cut-log,last-sector,damage-store --every 0.7 --retention 10 --reclaim-after 10 --tls` | 83–83 | 12,206 | 349 | 32 | **D44 D74** |
| 17028 | ccb201b0 | `--trains 5 --with depot-disk,files,users,rot --mostly wipe,power --every 1 --round 30` | 83–69 | 14,088 | 458 | 40 | **B14 D7** |
| 17031 | 346704cc | `--trains 5 --with ALL,files,users,rot --mostly damage-store,tunnel,partition --every 1.2 --retention 10 --reclaim-after 10 --tls` | 43–69 | 13,513 | 436 | 10 | passed |
| 17032 | 346704cc | `--trains 5 --with depot-disk,runbook,files,users,rot --mostly runbook,rot,partition --every 2` | 43–59 | 12,337 | 478 | 3 | passed |
| 17033 | 346704cc | `--story cut-off-depot --with files,users --tls` | 43–51 | 35,882 | 1,348 | 2 | passed |
| 17034 | 346704cc | `--trains 5 --with ALL,files,users,rot --mostly damage-store,wipe,old,eio --retention 10 --every 1.2` | 59–52 | 28,616 | 476 | 7 | **B11 D49** |
| 17035 | 346704cc | `--trains 5 --with ALL,files,users,rot --mostly damage-store,cut-log,damage-log,full --retention 10 --every 1 --tls` | 69–45 | 19,132 | 523 | 9 | passed |
| 17036 | 346704cc | `--trains 5 --with ALL,files,users,rot --mostly power,wipe,old,backup --every 0.7 --tls` | 52–34 | 18,045 | 479 | 29 | passed |
| 7 | af0f04be | `--seconds 50 --tls --with dead-peer,depot-disk,many-disks --without power,full,trap --mostly wipe` | 33–85 | 7,567 | 0 | 0 | **D23** |
| 17025 | af0f04be | `--trains 5 --with ALL,files,users,rot --mostly power,trap --every 0.6 --tls` | 33–85 | 18,976 | 373 | 48 | **B14 D28** |
| 17041 | af0f04be | `--seconds 50 --tls --with dead-peer,depot-disk,many-disks --without power,full,trap --mostly wipe` | 33–113 | 7,239 | 0 | 0 | passed |
| 17042 | af0f04be | `--seconds 50 --with dead-peer,depot-disk,many-disks --without power,full,trap --mostly wipe` | 113–92 | 6,990 | 0 | 0 | passed |
| 17028 | af0f04be | `--trains 5 --with depot-disk,files,users,rot --mostly wipe,power --every 1 --round 30` | 85–50 | 17,369 | 463 | 47 | **D78** |
| 17043 | af0f04be | `--trains 5 --with ALL,files,users,rot --mostly damage-store,wipe,old,eio --retention 10 --every 1.2 --tls` | 85–46 | 35,310 | 537 | 8 | passed |

### The last check

| seed | commit | options | load | writes | uploads | power cuts | result |
|---|---|---|---|---|---|---|---|
| 17101 | b7c82b26 | `--trains 5 --with ALL,files,users,rot --mostly power,trap --every 0.6 --tls` | 12–74 | 10,723 | 326 | 45 | passed |
| 17102 | b7c82b26 | `--trains 5 --with ALL,files,users,rot --mostly power,damage-log,cut-log,last-sector,damage-store --every 0.7 --retention 10 --reclaim-after 10` | 12–78 | 21,311 | 412 | 19 | passed |
| 17103 | b7c82b26 | `--trains 5 --with ALL,files,users,rot --mostly power,wipe,old,backup,runbook --every 0.7 --tls` | 12–77 | 18,806 | 323 | 19 | passed |
| 17104 | b7c82b26 | `--trains 5 --with ALL,files,users,rot --mostly power,eio,fsync,full,no-inodes --every 0.7` | 78–60 | 14,993 | 456 | 28 | passed |
| 17105 | b7c82b26 | `--trains 5 --with ALL,files,users,rot --without peerless-depot --mostly power,tunnel,partition --every 0.7 --retention 10 --reclaim-after 10 --tls` | 74–50 | 25,938 | 442 | 24 | **B14 D7** |
| 17106 | b7c82b26 | `--story upgrade --previous (0.3.0) --tls` | 77–75 | 24,677 | 0 | 0 | passed |
| 17107 | b7c82b26 | `--trains 5 --previous (0.3.0) --with depot-disk --mostly power,trap --every 0.6` | 60–54 | 14,325 | 0 | 62 | **D58** |
| 17108 | b7c82b26 | `--trains 5 --with ALL,files,users,rot --mostly power,damage-store,damage-outbox --every 0.6 --retention 10 --tls` | 50–54 | 16,593 | 359 | 41 | passed |
| 17109 | b7c82b26 | `--trains 5 --with depot-disk,damage-store --mostly power,trap --every 0.6 --flood 3000 --retention 10` | 75–96 | 12,490 | 0 | 63 | passed |
| 17110 | 6ff71ca7 | `--trains 5 --with depot-disk,damage-outbox,flap,files,users,rot --mostly power,trap --every 0.6 --tls` | 54–71 | 9,845 | 282 | 55 | **B2 B3 B18 D2 D11 D14** |
| 17111 | 6ff71ca7 | `--trains 5 --with ALL --mostly power,trap --every 0.6` | 55–80 | 12,103 | 0 | 48 | passed |
| 17027 | 6ff71ca7 | `--trains 5 --with ALL,files,users,rot --mostly power,damage-log,cut-log,last-sector,damage-store --every 0.7 --retention 10 --reclaim-after 10 --tls` | 96–15 | 20,016 | 452 | 46 | passed |

## A false fork brought a replaced value back

In 17110 no machine was reverted, and only depot-1 was wiped. It was refilling from a train's log, and had logged the first ticks of a clock of its own earlier disk, when its power was cut.
After the restart it logged that a peer held other writes under its tags, and wrote tick 16 again under a new tag. It had replaced that value 6 s before the wipe. The old value then showed on every replica, to the end of the run.

By my reading, `ForkEvidence` takes every clock of its name for this disk's, unless the disk is a backup or a copy. A peer that holds more of such a clock then looks like proof of a revert, and a value whose tombstone has been reclaimed looks lost. No script confirms that.

## Three depots wiped within 17 s

[That history](../roster-signatures.md#a-history-that-failed), of seed 7, broke 13 promises. **Both the oracle and the product were wrong.**

**Twelve verdicts were the oracle's.** Nothing is broken before the first `accept-loss`, and the oracle has no model of what that command gives up. I judged the record again, and demanded nothing of the ticks that no final map has.
Besides D23, that left only B3, for the new tags of reissued writes, and D9, for writes that went on without what they had followed. The manual describes both. This looser oracle was not kept, since it would excuse any lost write.

**D23 was the product's.**

- A wiped train's 430 writes never showed, although a peer had confirmed 17 of them. By the counts, they were parked behind a hole. A depot left such writes to their writer, which no longer had them, and the roll calls waited for them.
- `accept-loss` said that 605 writes could now be shown, when it had freed none.
- Replicas dropped the originals of reissued writes every 5 s, and their peers sent them back. Each further `accept-loss` on their writer reissued them again, as empty writes.
- The log said that 136 writes had lost their tags, and only 109 copies appeared. I could not explain the other 27.

84803500 was aimed at these, but **seed 7 failed again at af0f04be**, on D23 alone. The command's report was now true. But the reissued copies themselves stayed parked, so the count rose from 375 to 562, and two trains stayed `restoring`.
My guess is that the copies need ticks which are counted as reachable and are never admitted. The checker's operator also does not run `accept-loss` on the wiped writer, as the new message asks. Two fresh seeds with the same options passed.

## Other findings in the product

1. **An upload got 409 with room on the disk** (B14, in 17025 and 17028). The feature level is kept only in the outbox, and an unknown level counted as 0. 12f318ee fixed that for a wiped replica. A train that has lost both copies of its outbox is `offline` and not `restoring`, so 17025 failed again at af0f04be, and 17105 failed in the last check.
2. **A train denied 47 writes that it had answered, and said nothing** (D44, in 17027). They were blind writes, which stayed unsent because some stamp was ten years ahead. Both copies of its outbox were then deleted in mid-refill. No system could have kept the writes, but the train came back as `offline`, and served the values that they had replaced. 420662c7 is aimed at this **wrong answer**. The seed then passed, though I did not confirm that it met the case again.
3. **A depot said `current` without 27 writes that another held as their link came up** (B11 and D49, in 17034). The other was restoring. Since 12c940ef, such a depot's few writes get the same 4.5 s of grace as live ones. That is deliberate, and it contradicts D49.
4. **Two upgraded trains kept 422 writes unsettled at rest** (D58, in 17008). Their only depot ran 0.3.0, which never says what is settled, so they keep each write until their own logs let it go. That is deliberate too, and costs only disk. In 17107 a train kept 404, and one of its two depots ran 0.3.0. I take that for the same cause, but did not confirm it.
5. **A restoring replica refuses every write of a named user.** This is an exception to promise 5, which the known issues lacked until 5ba19446. The histories count it apart, so it fails no run.
6. **A reference can outlive its file.** If an author is destroyed before a depot has the bytes, its reference may still reach everyone. In 17033, a train carried a cut-off depot's writes, but not its files. No promise is broken, but the reader is told to try again.

No run lost a file that had to survive, served a wrong byte, kept any of a cut upload, gave a wrong `written_by`, or revived a removed user's token.

## Failures that were the checker's

- **D74 in 17027.** The survey took the reclaimer's own `files/reclaim.new` for a stray file. That was corrected in af0f04be.
- **D78 in the second 17028.** An unsent file went with its wiped author. Equal bytes had been reclaimed before, so the answer was 410, and the bytes were indeed gone. The rule is too strict there, and is unchanged.
- **D28 in the second 17025.** A depot failed to start four times, because its port was in use. Another program on the shared machine is the likely cause, but I did not see who had the port.

## What this does not show

- Eight or nine processes with small data say little about load. Files had at most 2.5 MB, and with three depots each kept every file.
- No client copies a reference, and no cache fills. Prefetching, expiry, tickets and the ending of a removed user's streams were not checked, and rights were checked on one route.
- A file never rots while only its author has it, and its reads and syncs never fail.
- The histories have no thief, no machine that is reverted with its memory, and no import of salvaged writes. So they say nothing of forged blocks, the repair of a real fork, or `salvage`.
- `--spoil`, `check-exactly`, `check-the-rest` and the scripts of earlier bugs were not run. `check-the-oracle` has 23 new hand-made histories, which show that the new rules can fail.
