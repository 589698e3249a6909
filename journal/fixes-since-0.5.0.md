# The fixes since 0.5.0

Model testers found 97 bugs in df9984c0, which are N901 to N997. Each has [a file](bugs/README.md). This page says what was checked afterwards, and what we learnt.

## What the fixes broke

New model testers read each group of fixes, and tried to break it on real processes. They found 17 faults, of which 15 are mended. Every fix had passed its own test and its first script.

| fix | what it broke or missed |
|---|---|
| N901 | A roll call waited for a parcel that had just come. |
| N905 | A put over a conflicting counter escaped its schema (N1041). |
| N907 | It missed every train that was older than its log (N865). |
| N922 | The feed of a widening train stayed narrow. |
| N940 | A browser's upload failed on a disk that was younger than the upload. |
| N945 | It misses a store that has yet to flush (N866, **open**). |
| N949 | Half a surrogate pair in a nested key gave a user 500. |
| N954, N962 | A tablet's delete still misses after `accept-loss --without` (N1061, **open**). |
| N955 | A copy that 0.5.0 had stored still cancelled unseen increments. |
| N976 | Every read of a tablet waited for the page's token function. |
| N978 | Undoing a delete dropped its photo in silence. |
| N981 | A prefix's last space was dropped (N863). |
| N985 | Every slow statement was aborted under `SET ROLE` (N861). |
| N990 | An import copied a file over a later line. |
| N999 | A variable weakened the TLS of the mirror's URL (N862). |
| N1001 | A stranded train was not told so while the depots' link was busy. |
| the tablet's new lines | Valid edits were refused when a tablet moved to a replica of 0.5.0. |

The last of those mends have had no tester of their own.

The lesson is the same as last time: a fix's own test has a young train, one release and one feature. Three of these needed only an old log, an old copy or an old replica.

## What other testers found

Three more testers took the core, the clients and the operator's tools before any fix had landed. They found ten bugs, none of which lost data: N857, N858, two in N859, two in N1001, N1021, N1042, N1083 and N1084. One form of N859 is still open. The simulator found N860, and the untraced seed of 0.5.0 was N1000.

## What was checked

All of this ran on one machine of 32 cores, which other work kept busy. Nothing ran at 2,400 replicas.

| check | commit | result |
|---|---|---|
| The testers' 111 scripts for N901 to N998 | 1e6831ee | 110 pass. N997 fails, and N996 passes by a step in the changelog. |
| A record of every kind of request, under kills, cuts, power cuts, damage, new disks, changes of scope and wrong clocks | b4bed670, 2ca08d71 | Eleven of twelve fresh seeds held. In the other, three values that were written during a widening's refill stayed as conflicts. Nothing was lost. It looks like the rest of N2, and four attempts did not repeat it. |
| `strict-history` with every feature and TLS, and `applications` | 2ca08d71 | One seed each held. |
| Three tablets under faults, with stale forms | several | Of 23 seeds, 19 held. In four, a replaced value stayed. One was a released duplicate, one a `resolve` that now waits, one an edit that went after its five seconds, and we only infer that for the last. Nothing was lost. |
| Large fleets under faults | 05859965 | Three seeds held, one of them mixed with 0.5.0. |
| `upgrade.rig` from df9984c0's own programs | 1e6831ee | Every promise held. |
| `demo`, and `bench storm --scale 0.1` | 1e6831ee | Both ended with verified data. The storm was not timed against 0.5.0. |
| `check-bad-depots` | c216cdf7 | Every phase held. On three cores at a load of 150 to 200, its phase `three` had failed on two builds with the fixes, and on one without them. |
| `simulate load`, 60 depots, before and after the changes to far links | | Messages a second were 160 and 160 when calm, 113 and 113 in an overload, 249 and 249 in its recovery, and 211 and 217 beside three bad depots. These are single runs, and those in trouble predate N928 to N930, N1000 and N1001. |

We did not run 250 depots, time a scoped storm after N930, or time the ordinary write.

## Seeds that failed

Over 40,000 fresh seeds ran on the fixes as they were made, and each replays only on its own build. The last 3,000, on 1e6831ee, were clean.

| seed | options | what is known |
|---|---|---|
| 674419305859 | `--counters` | N860, which is mended. |
| 290515105609, and one with the real store | `--scopes`; `--store --counters` | Each was an audit's error, and [a second judge](changed-tests/since-0.5.0-verdicts.md) has seen both changes. |
| 695090505083, 674419306071 | `--scopes --damage`; `--counters` | A train missed the minute under load, and converged afterwards. We read only their last states. |
| 326018742927 | `--files` | A roll call outlasted the minute after chained snapshots. Not traced. |
| 273925716273 | `--scopes` | A reverted train opened one clock id with two sets of parents. Not traced. |
| 601203379130 | `--scopes --damage` | A train kept a second link, and stayed `catching-up`. Not traced. |
| 615489296722 | `--scopes --damage` | A damaged depot's slice covered unsettled writes. Not traced, and it may be a wrong answer. |
| 49471854738 | `--scopes --damage` | A shown map fell during `accept-loss`. We suspect the audit, and did not confirm that. |
| 615489296647 | `--scopes --damage` | A widening began at the deadline. |
| 615489296695, 375494411931 | `--scopes --damage`; `--scopes` | They fail without the fix that was being tested too. Not traced. |
| one whose text was lost | `--store --counters` | A rerun of 140 of its batch's 150 seeds was clean. |

## Left for later

- A replica still says `current` without a straggler's overdue writes.
- Only the waits behind N923 and N925 to N929 were given a bound. The others have not been gone through.
- The older lost writes and wrong answers in [the list](bugs/README.md) had no new attempt, except the rest of N820, which is N911.
- The remainders in [the known issues](../docs/known-issues.md) that follow from a mended bug's "What is left" have no test that expects their failure.
- Schemas were not compared with the official test suite.
- During a widening, the status briefly advises `accept-loss`, which would mislead an operator.
- Behind the manual's nginx, a live query of over 8 KB gets 414 and is retried for ever.
- A file that a depot has in part, and nobody in full, breaks off in place of a 410.
- Behind a pool that shares sessions between transactions, the mirror may abort a statement that takes over 15 s. That is from reading.
