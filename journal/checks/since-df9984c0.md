# The promise checks since df9984c0

A model that wrote none of the product's code ran these on real processes, once each. They had five and then nine cores of a machine whose load reached 170 on 32 cores. Runs under faults had TLS unless the row says otherwise. [The changes to the judges](../changed-tests/since-df9984c0-outside-checks.md) have a page of their own.

## What they found

No run lost a confirmed write or applied one twice.

- [N852](../bugs/N852-parcels-overtake-earlier-writes.md): a train's last writes overtook earlier ones, and stayed parked when its disk was lost. Its new disk stayed `restoring`, and advised retiring a healthy depot. A script reached that on its third try before the mend, and in none of 24 tries on 697aee12. The bug's file says what is left.
- [N870](../bugs/N870-retried-upload-says-nothing-was-saved.md): the retry of a saved upload was told on a full disk that nothing was saved. Its script failed on 697aee12, and passed on 88c175d7.
- A tablet's delete that follows its own unsent edit can leave others' values, even ones that it showed as conflicts. The manual allows that.

## Every run

`run`, `applications` and `backlogs` are in `audit/strict-history`, and the others in `audit/history`. "All four" are scopes, counters, files and `replaces`. "Everything" is `--tablets --rules --scoped --postgres`.

| seed | commit | check | faults | result |
|---|---|---|---|---|
| 90001 to 90010 | df9984c0 | `run`, each layout twice, the second time with features | plain, disks | Nine passed. **90005 failed,** with N852. None saved a retry twice. |
| 90011 | df9984c0 | `run`, files and counters | plain, power | It passed, with ten power cuts. |
| 90012, 90013 | df9984c0 | `check-history`, `check-exactly` | their own | Both passed. |
| 90014 | df9984c0 | `run`, files and counters | damage to logs, stores and outboxes | It passed. |
| 90015 | df9984c0 | `applications --postgres --rules --scoped` | plain, disks, power | It passed. |
| 90016, 90017 | df9984c0 | `check-bad-depots`, 8 replicas from 7f750409, depots first and trains first | upgrade | Both passed. |
| 90020 | df9984c0 | `applications --tablets --rules --scoped` | | It said nothing, since we revoked a token before its tablet had started. |
| 90021 | df9984c0 | the same | plain | It passed, and 20 falsifications were caught. |
| 90022 | df9984c0 | the same | plain, disks, power | **It failed,** with a false alarm about an uncertain edit. The corrected judge passes that record, and catches ten falsifications of it. |
| 90023 | df9984c0 | `run`, files and counters | plain, disks, power, rot | It passed. |
| 90024, 90025 | df9984c0 | `run`, files | none | Both passed. The judge caught 22 falsifications of the first. The earlier judge missed a wrong 410 in the second. |
| 90030 | 0ce2c30c | `run`, all four | plain, disks, power, rescope | It passed. |
| 90031 | 0ce2c30c | `run`, scopes and files | plain, full, clocks | **It failed** to converge. A train's clock was 400 days behind, so it refused certificates, as the manual says. That fault does not suit TLS. |
| 90032 | 0ce2c30c | `run`, scopes and counters, short retention | transfers, power | It passed. |
| 90033 | 0ce2c30c | `applications`, everything, short retention | plain, disks, power | **It failed,** for an open feed and two deletes. We changed the checker for both. That record lacks what the new rules need, so it was not judged again. |
| 90034, 90037 | 0ce2c30c | `backlogs`, `check-history` | their own | Both passed. |
| 90035 | 0ce2c30c | `applications --tablets --rules` | plain, power, full | It passed. |
| 90036 | 0ce2c30c | `run`, files and `replaces` | damage, power | It passed. |
| 90038 | 0ce2c30c | `run`, files and counters, with neighbours | plain, power | It passed. |
| 90039 | 0ce2c30c | as 90031, without TLS | plain, full, clocks | **It failed,** with N870. |
| 90040 | 0ce2c30c | `run`, scopes, counters and `replaces`, short retention | plain, damage, rescope | It passed. |
| 90041 to 90043, 90047, 90048 | 697aee12 | `run`, four layouts | plain, disks | All five passed, but 90041 drew no disk fault. |
| 90044 | 697aee12 | as 90033 | plain, disks, power | It passed. |
| 90045 | 697aee12 | `backlogs`, 500,000 writes | its own | It passed. |
| 90046 | 697aee12 | `run`, all four | plain, disks, rescope | **It failed,** with a false alarm about a write that an old copy brought back. The corrected judge passes that record. |
| 90050 | 88c175d7 | `run`, all four | plain, disks, power, rescope | It passed. |
| 90051, 90052, 90054 | 88c175d7 | `run`, three layouts | plain, disks | All three passed. |
| 90053 | 88c175d7 | `applications`, everything | plain, disks, power | It passed. |
| 90055, 90060 | 88c175d7 | `check-exactly`, `check-history` | their own | Both passed. |
| 90056, 90057 | 88c175d7 | as 90016 and 90017 | upgrade | Both passed, and kept every batch. |
| 90058 | 88c175d7 | `run --previous` with 7f750409 | plain, power | It passed. |
| 90059 | 88c175d7 | `run`, files and counters | damage, power | It passed. |
| 90061 | 88c175d7 | as 90039, without TLS | plain, full, clocks | It passed. |
| 90062 | 88c175d7 | `run`, counters, one depot | plain, disks | It passed. |
| 90070 | c194340f | `run`, all four, one round | plain, disks, power | It passed. |
| 90071 | c194340f | `run`, with neighbours, one round | plain, disks | It passed. |

So ten fresh runs of `run` with two rounds replaced disks after the mend of N852, on two commits, and none saved a retry twice. One of them needed the corrected judge. In six, the judge had a retry's tags to compare across disks.

## Other checks

| commit | check | result |
|---|---|---|
| df9984c0 | the 59 scripts of N1 to N49 and N701 to N707, without N47 | All passed. Those of N21, N22, N23, N25 and N33 are [the replacements](replaced-scripts), and those of N3 and N30 are the copies in `audit/known`. N34 first missed its case, until we installed libfaketime. |
| df9984c0, 88c175d7 | `check-releases` with 9e0b540, 0b2edc2, 2329f324, d8a37b6d and 7f750409 | Every folder and backup opened whole on both. A first try failed, since it restored every member and left out the runbook's `accept-loss`. |
| df9984c0, 88c175d7 | `bin/tideline demo` | Both ended identical. |
| df9984c0 | `bench storm`, four trains | It ended with verified data at `--scale 0.05`. **It failed twice at `--scale 0.01`,** where the slowest train's link has 50 kbit/s down and 15 up, and did not come up within a minute. We did not trace that further. |
| 88c175d7 | the same, `--scoped --scale 0.05 --outage 1m` | It ended with verified data. |

## What was not run

- Only the last two runs had the mends of N854 and N855. The scripts of earlier bugs ran only on df9984c0.
- Every fleet had about ten replicas or fewer, on one machine. Power cuts were those of a loop device.
- Tablets had no refused edits or killed browsers. Rules and history were not checked with wrong clocks, damage or `accept-loss`.
- `check-the-rest`, `forged-rules`, reverted machines and the phases of `check-bad-depots` other than the upgrade did not run.
