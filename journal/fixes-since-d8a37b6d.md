# The fixes since d8a37b6d

Each bug has a file in [bugs](bugs), with an id that begins with N. Models found, fixed and tested them all.

## What they cost

The two commits ran alternately on a 32-core AMD EPYC virtual machine that ran nothing else. Every run passed its check of the data. The later fixes to the clients and to N2 were not timed.

    bin/tideline bench catch-up --no-digest
    bin/tideline bench local-writes --seconds 6 --no-digest

| figure | `d8a37b6d` | `4250662c` |
|---|---|---|
| ten minutes missed, seconds to current | 11.2, 9.84, 11.4 | 9.17, 7.48, 11.5 |
| the train's CPU-seconds | 40.7, 37.6, 42.0 | 35.1, 28.1, 41.9 |
| the depot's CPU-seconds | 19.6, 17.6, 20.0 | 14.8, 12.1, 19.3 |
| the train's write p99 meanwhile, ms | 65, 65, 60 | 68, 45, 86 |
| link bytes for a missed write | 9.31, 9.32, 9.31 | 9.27, 9.27, 9.28 |
| thousand writes a second, singly | 15.2, 16.3, 10.9 | 16.9, 4.9, 12.2 |
| thousand writes a second, in batches | 240, 241, 165 | 209, 101, 179 |
| seconds that the host withheld its cores | 28, 14, 184 | 18, 63, 95 |

A catch-up shows no cost. By the medians, batches are 25% slower and single writes 20%. The host was noisy and the ranges overlap, but batches were also 13% slower in the quietest pair, so some of that may be real. N2's fix copies every edit, which is the first suspect.

## What went wrong on the way

- **N2's fix caused two bugs, and is still partial.** It avoids a change to the merge rules by opening clocks, which are never forgotten. We kept it because the old bug lost values in plain use. It should be replaced by the full fix in [its file](bugs/N2-write-erases-its-replicas-own-conflict.md).
- **N10's fix and N3's first fix each caused one bug**, and the rule for targets left [N65](bugs/N65-train-waits-for-a-lost-backlog.md).
- **Tests near a change were not enough.** The first whole run of CI found a cycle between classes, a fixed seed that never ended, a wrong answer that showed only now and then, and a race in an audit.
- **N42's first commit never installed its check.** The rerun of the finder's script showed that.

## What has not been checked

- Three changes to targets have no scripted test: telling of an undated lag, a fresh target after a restart, and the handling of a reverted depot.
- The new tests of N1, N5 and N33, the first ones of N2 and N10, and the Java ones of N120, N121 and N123, were not run against the code without their fixes. The finders' scripts failed before and pass now.
- No tester has tried to break N1, N5, the fixes to forks, or N140 to N144. The attempt on N12 to N15 had no slow backlogs.
- What is left of N3 and N5, and N2's growth of clocks, have no test that is expected to fail.
- The simulator's audits still excuse too much. The check for lost writes skips seeds with a wipe or a restore, and the simulated operator accepts losses without proof.

## Leads from the testers

These were read or seen once, and not reproduced.

- A depot that is restored from a 0.3.0 backup knows no absent trains, and may raise the feature level early. Roll calls may skip a train whose key was replaced while it was offline.
- Removing an old authority may revive members that were revoked but not retired. Backups omit `owed/`.
- An old disk image can reissue writes under the same tags after `accept-loss`.
