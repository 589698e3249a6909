# The promise checks since 7f750409

A model that wrote none of the product's code ran these on real processes, once each. They had five cores of a machine whose load was 40 to 150 on 32 cores. The new promises are D71 to D91 in [the list](../../audit/history/PROMISES.md).

## What they found

- [N720](../bugs/N720-retry-overtakes-its-write-in-a-damaged-log.md): a keyed retry was saved twice after damage to a log. It is mended.
- [N721](../bugs/N721-replica-of-0.4.0-loops-once-the-fleet-has-users.md): a late replica of 0.4.0 made a depot serve snapshots in a loop. It is mended.
- A write that was under way at a machine's revert was told that nothing was saved, although the first timeline may have saved it. This came from reading, and 01cf6734 mended it.

## Twelve depots and twelve trains

`check-bad-depots` has TLS, and about 550 writes a second.

| commit | one depot starved, one frozen and one flapping: how long other depots' trains were `current`, and their longest lapse | `current` again after the overload | other phases |
|---|---|---|---|
| 7f750409 | **17%, and 64 s. It failed.** | 2.0 s | Calm and a dead depot passed. |
| 2a8a0075, before stragglers | **6%, and 86 s. It failed.** | 0.9 s | |
| 9581d76c | 100%, and none | 1.2 s | Calm passed, but a healthy depot was named a straggler. |
| 88d1fb71 | 99%, and 0.9 s | 1.1 s | Calm and a dead depot passed. |
| a9d0c830 | 98%, and 2.4 s | 2.7 s | It began with an upgrade from 7f750409, depots first. |
| c2dc4100 | | | An upgrade passed, depots first. |
| b4f7d651 | | | An upgrade passed, trains first. |

No run lost a write or said `current` too early. Beside the three bad depots, a healthy replica that said `current` was at most 3.5 s behind.
The run of 2a8a0075 also reported three counts that fell. We traced the first to the checker: a write that had timed out was saved after the next one. Its clients now wait.

- The release recovers from the overload too. So at this size that phase guards against a regression, and proves nothing about 60 depots.
- Healthy depots were named stragglers for some seconds in most phases that had a fault or an upgrade. The machine was busy, and we did not trace them.
- The train of the dead depot delivered within 0.8 s. It may have carried none of that depot's last writes. If it does, its own are parked, and the check will report a miss of D82 although they are safe.

## Random faults

These are runs of `strict-history/run`, with TLS unless the row says otherwise.

| commit | faults | result |
|---|---|---|
| 7f750409 | plain, disks | It passed. |
| 8c7785b7 | plain, disks, upgrading from 7f750409 | **It failed.** Twenty-five writes were saved twice across disks, as N6 did before its cure, and two retries got the documented 503. |
| c199d920 four times, 9581d76c, ebc57d32 twice | plain, disks | All seven passed. |
| 7034a53f three times | plain, disks | All three passed. |
| a2647e32 | plain, damage, short retention | It passed. |
| a2647e32 | damage, without TLS | **It failed,** with N720. It also gave up converging at a digest's 503, which was the checker's fault. |
| ebc57d32 | plain, damage | It passed. |
| ebc57d32 | plain, upgrading from 7f750409 | It passed. |

The runs with replaced disks cover all five layouts twice, but they are not all of one commit. No run had power cuts, full disks or wrong clocks, and `check-history`, `check-exactly` and `check-the-rest` were not run.

## Users and mirrors

`strict-history/applications` passed four times: without mirrors on b4f7d651, with PostgreSQL and with short retention on ebc57d32, and briefly on a9d0c830. The first three had replaced disks among their faults. The run with PostgreSQL checked 4,703 states of mirrored series, and 4,840 uses of an ended token.
Two earlier tries said nothing, because the checker sent no token with its exports. Five falsified answers in a clean record were each caught by the right rule.

## By hand

- **Keys on a new disk (c199d920).** A retry got its first tag or a refusal after a wipe, a copied folder, a backup, a rollback in place and a retirement.
- **Reverts (a92e78b2).** A file stood in for the device, and signalled nine times under load. None of 5,528 writes was lost, and no clock outlived a signal. No memory was really reverted.
- **Users (b4f7d651).** About forty requests found no way beyond a user's ranges. A fleet with a train of 0.4.0 refused users with 409, and named that train.

## The scripts of earlier bugs

The scripts of N1 to N49, N47 aside, and of N701 to N707 ran on a92e78b2 or b4f7d651. Those of N701, N702, N703 and N705 ran only on 42d867d1. All passed, except as this table says. After the last cures, only those of N12, N13, N14, N20, N24, N25, N26, N28 and N43 ran again, on a9d0c830 or 7034a53f. Nothing was run on a later commit.

| bug | why its script no longer applies | its replacement |
|---|---|---|
| N3, N30 | `accept-loss` now waits for an absent member. | They are regression scripts in `audit/known`. We read them, and did not run them. |
| N21 | It looks for `feature level 1` in the log. | It passed when it looked for level 3. |
| N22 | It upgrades from 0.3.0 in one step, so we did not run it after 8c7785b7. | It passed when the depot went through 0.4.0. |
| N23 | It links with 0.3.0, so we did not run it. | It passed with 0.4.0. |
| N25 | From 6fc300eb, a dead depot's last write waits for its retirement. **The script fails on a9d0c830.** | It passed when that depot was retired first. |
| N33 | A new disk refuses keys that do not name it, so we did not run it after b5bd11a3. | It passed when they did. |

A first pass on 5e3353d6 was stopped for newer code, after 16 scripts had passed. A try of N23's replacement on that commit missed its case, since link version 8 had not landed.

## Scripts that were replaced

The first scripts for N21, N22, N23, N25 and N33 no longer reach their cases, because of documented changes. [Their replacements](replaced-scripts) passed. They import the helpers in `audit/known` and `audit/history`, and CI does not run them.
