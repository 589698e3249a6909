# The check of custody, on 8 January 2027

A model that wrote none of the product's code held it against [the list of promises](../../audit/history/PROMISES.md), first as each step of custody landed, and then as a whole.
Every replica was a process of its own. The runs had ten of the machine's 32 cores, which other work shared. The load is that of the whole machine, at a run's start and end.
Every run is here, with the failed and the invalid ones. A seed was run twice only after a fix to the product. The checker changed on the way, and [those changes](../changed-tests/checker.md) are listed.

**In short.** At **23c6e13f, ten fresh histories with 305 power cuts all passed.** They lost no write, gave no wrong answer, and needed no `accept-loss`. The last rolling upgrade **failed on its time limits**, on an overloaded machine (finding 6).
An earlier ten, with 369 power cuts, had one failure: a crash. Other runs found another crash, a wrong answer, and writes that never settled. All four have fixes. A script showed a second **wrong answer, which remains** (finding 5).
Six fixes landed after 23c6e13f, and have had only [three runs](#three-runs-on-the-last-code).

## The runs

The tool is `audit/history/check-history`, unless another is named. `ALL` stands for `known,damage-outbox,lose-outbox`. Nothing was tolerated.

| commit | what it had |
|---|---|
| 585dd84b | the outbox on the commit path |
| 6fff9e47 | parcels |
| 2e99bae6 | targets, the roster and roll calls |
| b8bd4ccd | the refill and blind writes |
| 8fcbbb50, 32d83563 | signatures |
| 44689259 | forks, and the fix of finding 1 |
| d0c2b6e1 | the fixes of findings 2 and 3 |
| 100b3068, 751ecbc4, 263833ca, 23c6e13f | later fixes, with that of finding 4 from 751ecbc4 on |

### While the steps landed

| seed | commit | options | load | writes | power cuts | result |
|---|---|---|---|---|---|---|
| 16001 | 585dd84b | `--mostly power,trap --every 0.7 --trains 5 --with depot-disk` | 14–51 | 16,007 | 69 | passed |
| 16002 | 585dd84b | `--with known --without dead-peer --trains 5` | 14–39 | 28,252 | 8 | passed |
| 16003 | 6fff9e47 | `--mostly power,trap,damage-outbox --every 0.8 --trains 5 --with depot-disk,damage-outbox,flap,runbook --tls` | 15–98 | 12,511 | 30 | passed |
| 16004 | 6fff9e47 | `--story cut-off-depot` | 15–61 | 44,809 | 2 | **B19 B20 D61** |
| 16005 | 6fff9e47 | `--story upgrade --previous (0.3.0) --tls` | 15–79 | 33,524 | 0 | passed |
| 16006 | 6fff9e47 | `--with known --without dead-peer,damage-log,cut-log,last-sector --mostly wipe,old,backup,runbook,partition --trains 5` | 93–65 | 21,050 | 6 | passed |
| 16007 | 6fff9e47 | `check-exactly --with damage-store,wipe,old,fsync --mostly damage-store,blackout --every 2` | 51–48 | 21,529 | 45 | passed |
| 16008 | 6fff9e47 | `--previous (0.3.0) --without wipe,old,backup --mostly power,trap,tunnel --every 1.2 --trains 5` | 19–44 | 0 | 0 | stopped |
| 16009 | 6fff9e47 | `--with known --without dead-peer,damage-log,cut-log,last-sector,wipe,old,backup --mostly full,eio,fsync,no-inodes,partition --trains 5 --retention 10 --flood 2000` | 19–44 | 0 | 0 | stopped |
| 16010 | 2e99bae6 | `--story replace-depots --tls` | 50–92 | 43,721 | 0 | **B12 B14** |
| 16011 | 2e99bae6 | `--with known --without damage-log,cut-log,last-sector --mostly wipe,old,backup,runbook,partition --trains 5` | 50–152 | 15,099 | 4 | passed |
| 16012 | 2e99bae6 | `--story cut-off-depot` | 50–87 | 36,888 | 2 | passed |
| 16013 | 2e99bae6 | `--story replace-trains --tls` | 76–37 | 36,449 | 0 | **B12 B14** |
| 16014 | 2e99bae6 | `--previous (0.3.0) --without wipe,old,backup --mostly power,trap,tunnel --every 1.2 --trains 5` | 76–58 | 18,242 | 27 | passed |
| 16015 | 2e99bae6 | `--with known --without damage-log,cut-log,last-sector,wipe,old,backup --mostly full,eio,fsync,no-inodes,partition --trains 5 --retention 10 --flood 2000` | 32–62 | 26,122 | 7 | passed |
| 16016 | 2e99bae6 | `--with depot-disk,many-disks,flap --mostly wipe,old,tunnel,partition --every 1.5 --trains 5 --retention 10 --tls` | 32–70 | 19,183 | 4 | passed |
| 16017 | b8bd4ccd | `--with known,damage-outbox --mostly damage-log,cut-log,last-sector,damage-store,tunnel --without wipe,old,backup --trains 5 --seconds 80 --round 40` | 45–141 | 11,641 | 5 | passed |
| 16018 | b8bd4ccd | `--with ALL --mostly damage-store,lose-outbox,power --trains 5 --retention 10 --reclaim-after 10 --every 1.5 --seconds 80 --round 40` | 45–98 | 7,868 | 13 | **D58** |
| 16018 | d0c2b6e1 | `--with ALL --mostly damage-store,lose-outbox,power --trains 5 --retention 10 --reclaim-after 10 --every 1.5 --seconds 80 --round 40` | 97–194 | 5,849 | 14 | passed |
| 16019 | b8bd4ccd | `check-exactly --with damage-store,wipe,old,fsync,cut-log,damage-log --mostly damage-store,cut-log,damage-log,blackout --every 2` | 45–178 | 8,139 | 28 | passed |
| 16020 | b8bd4ccd | `--with known,damage-outbox --mostly damage-store,tunnel,partition --without wipe,old,backup --trains 5 --retention 10 --reclaim-after 10 --every 1.2 --tls` | 31–178 | 14,454 | 4 | passed |
| 16021 | b8bd4ccd | `--with ALL --mostly damage-store,wipe,old,eio --trains 5 --retention 10 --every 1.2` | 31–178 | 13,051 | 7 | **B16 D1 D13 D14 D28** |
| 16021 | d0c2b6e1 | `--with ALL --mostly damage-store,wipe,old,eio --trains 5 --retention 10 --every 1.2` | 97–125 | 11,438 | 11 | passed |
| 16022 | b8bd4ccd | `--with known,damage-outbox --mostly power,trap,damage-store,full --every 0.7 --trains 5 --retention 10` | 31–178 | 17,884 | 25 | **B1 B2 B5 B16 B18 B21 D1 D9 D12 D16 D29 D44** |
| 16023 | 8fcbbb50 | `--tls --with depot-disk,many-disks,flap,runbook --mostly wipe,tunnel,partition,power --every 1.2 --trains 5 --retention 10` | 86–68 | 18,487 | 18 | passed |
| 16024 | 8fcbbb50 | `--story cut-off-depot --tls` | 86–38 | 48,248 | 2 | **D61** |
| 16025 | 8fcbbb50 | `--tls --with known,damage-outbox --mostly damage-store,full,tunnel,partition --trains 5 --retention 10 --every 1.2` | 37–110 | 19,196 | 7 | passed |
| 16026 | 8fcbbb50 | `--tls --previous (0.3.0) --with depot-disk --mostly power,trap,tunnel,wipe --every 1.2 --trains 5` | 37–123 | 22,552 | 24 | passed |
| 16027 | d0c2b6e1 | `--story replace-depots --tls` | 97–89 | 33,894 | 0 | passed |
| 16028 | d0c2b6e1 | `--story replace-trains --tls` | 194–80 | 29,585 | 0 | passed |
| 16029 | d0c2b6e1 | `--story cut-off-depot --tls` | 125–77 | 40,773 | 2 | passed |
| 16030 | d0c2b6e1 | `check-the-rest tls` | 89–83 | 0 | 0 | **FAIL: alien exited by itself with 1: tideline: cannot use the certificates: the certificate is a train's, and this replica is a depot: run `tideline certs issue --role depot alien`** |
| 16031 | d0c2b6e1 | `--story upgrade --previous (0.3.0) --tls` | 83–77 | 24,316 | 0 | passed |
| 16032 | d0c2b6e1 | `check-exactly --tls --with damage-store,wipe,old,cut-log,damage-log --mostly damage-store,cut-log,blackout --every 2` | 80–106 | 11,638 | 15 | passed |
| 16033 | 100b3068 | `--seconds 40 --round 40 --trains 5 --retention 10 --spoil` | 90–63 | 6,469 | 2 | **FAIL: a spoilt history passed** |
| 16036 | 751ecbc4 | `check-the-rest tls` | 87–41 | 68,920 | 0 | passed |
| 16037 | 263833ca | `--story upgrade --previous (0.3.0) --tls` | 24–19 | 39,951 | 0 | **D70** |
| 16038 | 23c6e13f | `--story upgrade --previous (0.3.0) --tls` | 257–87 | 52,911 | 0 | **D59 D61** |

### The first check of the whole

| seed | commit | options | load | writes | power cuts | result |
|---|---|---|---|---|---|---|
| 16101 | 32d83563 | `--trains 5 --with ALL --mostly power,trap --every 0.6` | 84–98 | 11,337 | 39 | passed |
| 16102 | 32d83563 | `--trains 5 --with depot-disk,damage-outbox,flap --mostly power,trap --every 0.6 --tls` | 84–103 | 7,789 | 50 | passed |
| 16103 | 32d83563 | `--trains 5 --with ALL --mostly power,damage-log,cut-log,last-sector,damage-store --every 0.7 --retention 10 --reclaim-after 10` | 84–94 | 16,673 | 21 | passed |
| 16104 | 32d83563 | `--trains 5 --with ALL --mostly power,wipe,old,backup,runbook --every 0.7 --tls` | 103–229 | 13,378 | 21 | passed |
| 16105 | 32d83563 | `--trains 5 --with ALL --mostly power,eio,fsync,full,no-inodes --every 0.7` | 98–223 | 17,600 | 25 | passed |
| 16106 | 32d83563 | `--trains 5 --with ALL --without peerless-depot --mostly power,tunnel,partition --every 0.7 --retention 10 --reclaim-after 10 --tls` | 94–218 | 18,796 | 25 | passed |
| 16107 | 44689259 | `--trains 5 --previous (0.3.0) --with depot-disk --mostly power,trap --every 0.6` | 223–165 | 9,804 | 58 | **D28** |
| 16108 | 44689259 | `--trains 5 --with ALL --mostly power,damage-store,damage-outbox --every 0.6 --retention 10 --tls` | 223–147 | 16,968 | 22 | passed |
| 16109 | 44689259 | `--trains 5 --with depot-disk,damage-store --mostly power,trap --every 0.6 --flood 3000 --retention 10` | 223–155 | 8,392 | 53 | passed |
| 16110 | 44689259 | `--trains 5 --with ALL --mostly power,trap --every 0.6 --tls` | 165–211 | 10,848 | 55 | passed |

### The last check

| seed | commit | options | load | writes | power cuts | result |
|---|---|---|---|---|---|---|
| 16201 | 23c6e13f | `--trains 5 --with ALL --mostly power,trap --every 0.6` | 19–314 | 7,862 | 52 | passed |
| 16202 | 23c6e13f | `--trains 5 --with depot-disk,damage-outbox,flap --mostly power,trap --every 0.6 --tls` | 19–316 | 6,899 | 38 | passed |
| 16203 | 23c6e13f | `--trains 5 --with ALL --mostly power,damage-log,cut-log,last-sector,damage-store --every 0.7 --retention 10 --reclaim-after 10` | 19–323 | 8,783 | 23 | passed |
| 16204 | 23c6e13f | `--trains 5 --with ALL --mostly power,wipe,old,backup,runbook --every 0.7 --tls` | 19–355 | 10,225 | 12 | passed |
| 16205 | 23c6e13f | `--trains 5 --with ALL --mostly power,eio,fsync,full,no-inodes --every 0.7` | 19–357 | 15,537 | 23 | passed |
| 16206 | 23c6e13f | `--trains 5 --with ALL --without peerless-depot --mostly power,tunnel,partition --every 0.7 --retention 10 --reclaim-after 10 --tls` | 286–266 | 6,410 | 20 | passed |
| 16207 | 23c6e13f | `--trains 5 --previous (0.3.0) --with depot-disk --mostly power,trap --every 0.6` | 286–285 | 7,418 | 39 | passed |
| 16208 | 23c6e13f | `--trains 5 --with ALL --mostly power,damage-store,damage-outbox --every 0.6 --retention 10 --tls` | 286–245 | 20,550 | 23 | passed |
| 16209 | 23c6e13f | `--trains 5 --with depot-disk,damage-store --mostly power,trap --every 0.6 --flood 3000 --retention 10` | 286–266 | 6,063 | 42 | passed |
| 16210 | 23c6e13f | `--trains 5 --with ALL --mostly power,trap --every 0.6 --tls` | 286–266 | 6,780 | 33 | passed |

## Findings in the product

1. **A train crashed while it packed parcels** (D28, in 16021). It joined parts of two parcels that had a gap between their ticks. Fixed in 5b9be567.
2. **A read showed a value that the same replica had just replaced or deleted** (D1, in 16021). A wiped train served a record that had been put there since the wipe. It then restarted, took blind writes to that record, and went on serving the old value, 11 times in 12 s. This was a **wrong answer**. Fixed in fb23e695.
   Why that train wrote blind was not found, since nothing had damaged it. I guessed a kill during an install, and then a kill on a full disk. Twelve kills of the first kind and fourteen of the second all restarted as `offline`, so both guesses were wrong. It did have parked parcels, perhaps of its own earlier disk.
3. **A depot and its train kept 1,814 writes unsettled at rest** (D58, in 16018). Nothing was lost. 79e6388b was aimed at it, and the seed then passed, but its author could not prove the cause from the logs.
4. **A train crashed when it woke from a pause** (D28, in 16107). `UnsettledWrites.tick` read the clock twice, and a second between the readings emptied its queue. Fixed in 62b1c4e9.
5. **A wiped train denied its own confirmed write** (B19, by a script, at 44689259). Two old members had first met in a tunnel, so no depot knew that they were contacts. The known issues said that this needs a member that has only just joined. They now name this case too. **It remains:** the script failed at 100b3068 as well, and was not run later.
6. **A rolling upgrade held up other replicas** (D59 and D61, in 16038). Bystanders were `catching-up` for up to 24 s, where 7 s are allowed, and one train had no confirmation for 9 s. I had started eleven fleets on ten cores, and the load was over 300. Restarts took up to 27 s, so each upgraded depot needed a snapshot.
   Starvation is the likely cause, but that is not shown, and the run was not repeated. Nothing was lost or wrong, and the feature level rose. The same story kept those limits in 16005, 16031 and 16037, at lower loads.
7. **The script of W4 failed at 751ecbc4:** a wiped train said 404 for its own confirmed write, at a depot that was cut off. It had passed at 2e99bae6. 94bc5f23 had fixed that by the time I saw it, and the script passes at 23c6e13f.

## Failures that were the checker's

- **16004** failed as it should have: the roster had not been built. It shows that the story can fail.
- **16008 and 16009** were stopped in their first minute, because the roster had just landed.
- **16010 and 16013** did not tell the oracle that a new machine's disk is empty, so its 503s while `restoring` counted as refusals. Nothing else broke. They also revoked before they retired, against the runbook.
- **16022** met the gap that [the last check](2027-01-06-fifth.md) left open. A store was damaged at 38 s, and its depot found that only at 128 s, in the next round. The oracle took its map during the refill for all that its blind writes could replace. The corrected oracle finds nothing in the same record. B16 in 16021 had the same cause, and there the corrected oracle still finds findings 1 and 2.
- **16024** demanded `current` of depots that knew of writes which the cut-off depot had announced and not yet sent. They were right to say `catching-up`, and stopped when its new disk linked, 13 s later.
- **16030** gave a depot a train's certificate, and never got going.
- **16033** held every promise, and was then spoilt in 35 ways. The oracle caught all 35, but put one down to D14 where the spoiler expects D13, which fails the run. The oracle of before these changes does the same with that record.
- **16037** reissued the depots' certificates without `--role depot`, so the feature level could not rise. For the same reason, the upgrades in 16026 and 16031 stayed at level 0.

## The scripts of earlier bugs

Each ran in its default mode, once at each commit that is named.

| bugs | commit | result |
|---|---|---|
| L1, L13, L16, F4 | 6fff9e47 | passed |
| L12 | 6fff9e47 | **Missed its case**, since the train now gets parcels and no snapshot. A copy without that condition failed, because it destroyed the depot before the train had everything. With that corrected, all four modes passed. |
| L6, W3 to W10, W17, F1, F3 | 2e99bae6 | passed |
| F2 | 2e99bae6 | **Failed**, as the design says that it will: a wiped train under its old name waits for a depot that is switched off. It passed with the name retired first, and in its mode `writes`. |
| L3 to L5, L7 to L11, L14, L15, L18 to L20, W1, W2, W11 to W13, W15, W18, W19 | b8bd4ccd | passed |
| L2, W14 | b8bd4ccd | One of L2's two passed. The other, and W14's, **missed their case**, because damage to the log no longer destroys a write. |
| S1 to S6, S8 to S13 | 32d83563 | Passed, with the project's own `rogue.py` in place of one that speaks link version 3. |
| S7 | 32d83563 | **Failed** by judging 0 s after the files had changed, which is [that script's known fault](../changed-tests.md). |
| L17 | 100b3068 | passed |
| L1, L3 to L6, L13, L16, L20, W2, W3, W5 to W8, W10, F1, F3 | 751ecbc4 | passed again |
| W4 | 751ecbc4, 23c6e13f | **Failed**, and passed after a fix: finding 7. |
| F4 | 751ecbc4 | **Missed its case**, since the new depot now waits for the absent train's answer. It passed with the name retired first. |

`audit/run wall_clocks_years_apart` passed at 100b3068, with libfaketime and the seed 16035.

## The arguments of the failure model

This is [the page](../../docs/failure-model.md) as it stood at 44689259. It was corrected in 100b3068, and the seven cases that it now calls impossible do hold. The others are listed there as preventable, so parts of L17, S1, S16, W22, W24, W33 and W34 are open by choice.

| case | verdict |
|---|---|
| Every copy is destroyed. A disk can write nothing. Two clocks disagree. A retry has no key. A thief writes under the train's name. | These hold. |
| A disk image is rolled back. | It holds only for a machine with no state outside its disk. A hardware counter would detect the rollback. |
| No reachable member knows of the replica or its contact. | It holds only if nobody knows of the other *member*. Otherwise a wiped replica could wait for every member, which is too slow but possible. An unknown name could be settled by a flag that is given once, as `--new-fleet` is. |
| A reverted machine's first writes have left the log and the tombstones. | **It does not hold.** A depot that kept the running hashes could tell a fork from a rollback, and reissuing every unreleased parcel would lose nothing. It is a choice to save storage. |
| A blind write leaves a conflict. | It follows from keeping no history, and is not forced on every system. It loses nothing. |
| A salvaged write is imported while a peer holds the original. | Only whether to wait is unknowable. That deleted records then reappear is not shown to be unavoidable. |
| A thief gives false contents for real tags, and two forks reach separated depots. | The page puts these outside the model, and both can be prevented. The first also contradicts its claim that a thief cannot write under another name. |

## What this does not show

- About ten processes with small data say little about load. No storm was run (B10).
- The histories have no thief and no machine that is reverted with its memory (D66, D68). Folders of 0.1.0 and 0.2.0, and the feature level, were not checked (D64, D70).
- The status does not say which writes are parked, so a confirmation by a peer that has parked writes is judged only by what survives.
- When several disks are wiped in one round, nothing is demanded of the writes that no surviving replica was seen to hold.
- The last ten histories ran at loads of up to 375, so their clients were slow and their rounds were stretched. The stories of replacement and of the cut-off depot last ran at d0c2b6e1.
- The scripts of the C bugs, and all but one scenario of `audit/run`, were not run.

## Three runs on the last code

These used the same checker on the code of 353a4e9b, at a load of about 40. They were started by an author of a small part of that code, and no others were made.

| seed | options | power cuts | result |
|---|---|---|---|
| 16301 | `--trains 5 --with ALL --mostly power,trap --every 0.6 --tls` | 64 | passed |
| 16302 | `--trains 5 --with ALL --mostly power,wipe,old,backup,runbook --every 0.7 --tls` | 20 | passed |
| 16038 | `--story upgrade --previous (0.3.0) --tls` | 0 | passed |

The last repeats the upgrade that failed its time limits, once, to see whether overload was the cause. No bystander was behind for more than 0.7 s, against 24 s then. That supports the guess, but the code differs too, and the failure stands on the record.
