# What the testers found

On 6 January 2027 four testers, all language models that had written none of the code, each spent about an hour on `9c58d54` and the commits after it. They were given the promises and the known bugs, and counted only what they could repeat on real processes, with a control that passed.
Nine more each spent up to half an hour on mends that had just been made. Each [bug's file](bugs) says who found it, and what became of the attack on its mend.

| part | found | what held |
|---|---|---|
| the core | W28, in two forms | 48 runs with kills, power cuts, and full, wiped and old disks, against a checker of its own. Interrupted snapshots, and 504,000 records of awkward values. |
| clients and connectors | L21, L22, L23, W25, W26, W29 to W32, C42, and leads that became W35 and W36 | Queries, paging and conflicts against a model, over 0.95 million writes. Both clients' updates, feeds and live queries through kills and cuts. |
| the operator's tools | W24, W27, W28, W33, S25, C41 | 22 random runs of backup, restore, replacement, revocation, upgrades and downgrades among four builds, with 430,000 confirmed writes. |
| the record against each promise | W34, and a case of W11 | See [its record](checks/2027-01-06.md). |

**Nearly every attack on a mend found something,** and several found a bug that the mend had made. Four changes were undone for that reason, wholly or in part: two that shortened a wait of W24's and so gave a wrong answer, one of S1's that brought back deleted records with no thief, and C40's single lock.
Others were mended again: a lost write in W33's mend, a stall in L12's, and an undone delete in W34's. Two were kept and are known issues, since the old bug was worse: S1's mend loses a write to a very wide record, and W24's widens C39.

**Not tried.** Systemd, browsers other than Chromium, ZFS and XFS, tokens and `--http-tls` under faults, records of over 32 MB beside snapshots, and power cuts during `restore` or `certs`. Leads that nobody reproduced are among [the suspicions](suspicions.md#not-settled-yet).

## Later that day

Two more rounds followed, on `5b4c47cd` and on `c562c56b`. A restart of the machine cut the first short. It took the testers' notes, and their scripts for finds that were not yet mended, which were then reproduced again.
The scripts that the files of mended bugs name were run by hand and are not in the project, since ordinary tests have replaced them.

| round | part | found | what held |
|---|---|---|---|
| first | all four parts, and one tester who followed up leads | L24 to L31, W37 to W45, S26 to S29, C46 to C50, with the attacks on their mends | The notes are lost. [The check against the promises](checks/2027-01-06-third.md) was saved. |
| second | the core, and the record against each promise | L32, L33, W46, C53, and holes in W2 and W34 | About 105 trials of damage against an exact model, but for two double faults. 9,400 writes to large records through snapshots and kills. [The histories](checks/2027-01-06-fourth.md). |
| second | clients and connectors | L34, W48, W49, W51 | 1.2 million writes, 2,079 indexed queries and 6.9 million events of feeds, under faults. Both clients' feeds through 592 cuts. |
| second | the operator's tools | S30, C52, and five faults of `salvage` that led to its new design (L29) | Eleven random fleets with 450,000 confirmed writes, which upgraded from both earlier releases, went back, restored, rotated and revoked. 39 backups taken amid snapshots. |

In the second round nine more testers attacked mends, and **each of them found something.** Several finds were bugs that a mend had made. Three new mends of S1 were undone for that, since they brought back deleted records with no thief.
So the testers have not run dry, least of all around `salvage`, damaged stores, and what a replica that has lost its disk waits for.

## The last round of testers

Three testers each spent about an hour on `1422fa5b` and the commits after it. Ten more attacked mends, for 15 to 35 minutes each.

| part | found | what held |
|---|---|---|
| the core, and the record against each promise | W57, a case of S1 with no thief, and a wrong answer that the mend of W46 had made | 36 random fleets with 830,000 writes, against a checker of its own. [The histories](checks/2027-01-06-fifth.md), with power cuts on XFS too. |
| clients and connectors | W52, W53, W54, W59 | 2,459 indexed queries and 3.6 million events of feeds against a model, under faults. 3,526 conditional batches, each sent twice. |
| the operator's tools | L35, L36, W55, C56, and a hole in W33, all in `salvage` or `import` | Six fleets with TLS that upgraded, went back, restored, retired and revoked under load. Backups of 26 kinds of damaged table. |

The attackers again found faults that a mend had made: lost writes in the first mends of W46, W55 and S1's coach, a dropped revocation in S29's, and a false 404 in W22's. Each of those was mended again or undone, and its script passes.
Later attackers found a loop in another mend of S1, which was undone, a stall in L32's, which was mended, and two things that the mends of W46 and S1 still cost under a forged snapshot.
**The testers had not run dry when the round ended.** Most of what they now find takes two faults, or a thief, or `salvage`. Their last leads are among [the suspicions](suspicions.md#not-settled-yet).
