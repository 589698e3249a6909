# The promise checks since 42294490

A model that wrote none of the product's code ran these on real processes, once each. They had four cores of a machine whose load was 40 to 500 on 32 cores. Every run under faults had TLS. The new promises begin at D104 in [the list](../../audit/history/PROMISES.md), and [the changes to the judges](../changed-tests/since-42294490.md) have a page of their own.

## What they found

No run lost a write or applied one twice.

- [N801](../bugs/N801-current-beside-a-refilling-depot.md): a depot said `current`, and denied the writes of a damaged fellow. The last release does so too. It is mended.
- [N802](../bugs/N802-previous-release-takes-a-newer-log-for-damage.md): the last release took a newer log for damage. It is mended.
- [N800](../bugs/N800-change-of-scope-fails-a-new-key.md) and [N803](../bugs/N803-empty-disk-refuses-updates.md) each refuse a write on a new disk. They are open.
- A delete of an absent record in an append-only collection was saved, and showed in the history of another replica's record. It gets 409 from ac6bacbc on.

## Every run

`run`, `applications`, `backlogs` and `forged-rules` are in `audit/strict-history`. "All three" are scopes, counters and files.

| seed | commit | check | faults | result |
|---|---|---|---|---|
| 80001 | 42294490 | `run`, all three | plain, rescope | It passed the earlier judge and the narrowed one. |
| 80002 | 42294490 | the same | damage, rescope, disks | **It failed,** with N800 and a false alarm about an old copy. |
| 80003 | 42294490 | the same | damage, rescope | **It failed,** with a false alarm about feeds. The corrected judge passes that record. |
| 80004 | 42294490 | the same, `--spoil` | none | The judge caught 42 falsifications, and passed the control. The earlier judge missed 11. A first try crashed in our own code. |
| 80005 | 42294490 | the same, short retention | rescope, transfers | It passed. |
| 80006 | 42294490 | `backlogs --rot --spoil` | its own | It passed, and caught four falsifications. |
| 80007 | b8933975 | `run`, scopes and `replaces` | plain, disks | It passed. |
| 80008 | b8933975 | the same, `--spoil` | none | The three falsifications for `replaces` were caught too. |
| 80009 | b8933975 | the same and counters, short retention | damage, rescope, power, transfers | It passed. |
| 80010 | b8933975 | `backlogs --spoil`, 400,000 writes | its own | It passed, and caught five falsifications. |
| 80011 | f8c46c15 | `run` | power, full, damage | **It failed,** with N801. Replaced values also stayed as conflicts after blind writes. We traced two of those, which [the limits](../../docs/limits.md#the-store-and-snapshots) allow and the judge does not excuse. |
| 80012 | f8c46c15 | `run --previous` with 7f750409 | plain, power | It passed. |
| 80013 | 27a19046 | `applications --rules --scoped`, short retention | plain, disks | We stopped a first try, since one of our clients had crashed. The second passed, and ten falsifications of it were caught. |
| | 27a19046 | `forged-rules` | | A first try failed in its set-up. The second passed in all three modes. In the mode `snapshot` the depot took nothing of the thief's, so we do not know that one was offered. |
| 80014 | 27a19046 | `backlogs` | its own, and one index file deleted | It passed. |
| 80015 | 20d11b4f | `applications --tablets` | plain, disks | It passed, with 513 edits, and four falsifications were caught. |
| 80016 | f2154e65 | `check-bad-depots`, 24 replicas from 7f750409, depots first | upgrade | It passed, and kept all 28,968 batches. |
| 80017 | 7d946229 | the same, 8 replicas, trains first | upgrade | It passed, and kept all 2,429 batches. |
| 80018 | 7d946229 | `applications --tablets --rules --scoped` | plain, disks, power | **It failed** for one edit that stayed uncertain. The tablet was right: it had sent the edit to a depot that was just killed for a restore, and our record named the new disk. The corrected judge passes that record. It also showed N803. |
| 80019 | 9063707b | `backlogs`, 2 million writes | its own, and one index file rotten | It passed. |
| | 9063707b | the scripts for N801 and N802 | | Both passed. |
| 80020 | 315e1275 | `run`, all three and `replaces` | plain, disks, power | It passed, with 5,915 writes. |
| 80021 | 315e1275 | `applications --tablets --rules --scoped` | plain, disks, power | It passed. |
| 80022 | 315e1275 | `run`, with neighbours | plain, damage, power | It passed, with 3,982 writes. The only damage that was drawn was to an outbox. |
| 80023 | 315e1275 | `check-bad-depots`, 8 replicas from 7f750409, depots first | upgrade | It passed, and kept all 2,537 batches. |
| 80024 | f6634d6d | `applications --tablets`, after the last change to the client | plain, disks | It passed, with 441 edits. |

We also sent about 150 requests by hand to `replaces`, rules and history, many with bad input. On a fleet that was half of 7f750409, 1,500 writes, of which half had `replaces`, left equal digests and exports, and rules got 409 until the last upgrade.

## What was not run

- The runs of `backlogs` found only three files of the index each. None was cut short, and we did not prove that the depot read them.
- Tablets had no deletes, files, refused edits, revoked tokens or killed browsers. Nobody tried the crews' application by hand.
- History was not checked with wrong clocks, damage or `accept-loss`.
- Nothing ran with PostgreSQL, reverted machines or thousands of subscribers. Of `check-bad-depots`, only the upgrade ran, and `check-history` and `check-exactly` did not run.
