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

Later commits were timed in the same way, on a quieter host. Local writes ran on `6639c59a`, and the catch-up on `1a226a79`.

| figure | `d8a37b6d` | later |
|---|---|---|
| thousand writes a second, singly | 18.3, 17.6, 17.2 | 15.9, 18.1, 19.8 |
| thousand writes a second, in batches | 181, 250, 248 | 231, 217, 286 |
| ten minutes missed, seconds to current | 8.64, 7.75, 7.59 | 8.69, 8.86, 7.79 |
| the depot's batch p99 meanwhile, ms | 33, 33, 36 | 59, 70, 67 |
| seconds to current, on `0821ee23` | 10.9, 7.53, 7.36 | 10.2, 7.06, 6.78 |
| the depot's batch p99, on `0821ee23`, ms | 36, 29, 32 | 49, 39, 40 |
| the train's write p99, on `0821ee23`, ms | 60, 46, 49 | 55, 62, 62 |

The last product change, `9be41f55`, was timed in the same way.

| figure | `d8a37b6d` | `9be41f55` |
|---|---|---|
| ten minutes missed, seconds to current | 8.31, 7.76, 8.52 | 7.51, 7.19, 8.20 |
| link bytes for a missed write | 9.30, 9.31, 9.31 | 9.27, 9.28, 9.27 |
| the depot's batch p99 meanwhile, ms | 36, 30, 33 | 48, 67, 56 |
| the train's write p99 meanwhile, ms | 55, 45, 71 | 63, 56, 93 |
| thousand writes a second, singly | 15.3, 19.4, 18.1 | 16.7, 17.5, 15.8 |
| thousand writes a second, in batches | 159, 241, 242 | 212, 235, 259 |

These benchmarks do not isolate what W34's and L29's fixes cost `keep` patches and deletes.

The depot's p99 was twice as high in one set of runs, a quarter higher in the next and 70% higher in the last, and we have not found which fix did that. It was not [N47](bugs/N47-power-cut-in-a-flush-empties-a-train-in-a-tunnel.md).
One storm of each at `--scale 0.1` ran on an overloaded machine. The medians of its four classes were 41, 42, 98 and 467 s on `d8a37b6d`, and 59, 60, 111 and 519 s on `de253628`, whose data passed its check. That needs a quiet rerun.

## What went wrong on the way

- **N2's first fix caused two bugs.** It avoided a change to the merge rules by opening clocks, which are never forgotten. Feature level 2 has replaced it, except in mixed fleets.
- **N10's fix and N3's first fix each caused one bug**, and the rule for targets left [N65](bugs/N65-train-waits-for-a-lost-backlog.md).
- **Tests near a change were not enough.** The first whole run of CI found a cycle between classes, a fixed seed that never ended, a wrong answer that showed only now and then, and a race in an audit.
- **N42's first commit never installed its check.** The rerun of the finder's script showed that.
- **Most finds of later testers were gaps in earlier fixes.** N390 was one in N2's, N391 in N273's, and N322 in N94's, which had never worked beside a second depot.
- **L17's fix raised the failing share of seeds** (N375), and broke three tests in a module that its author had not run (N416).
- **A data race refused a whole submission** ([N621](bugs/N621-import-shares-a-context-with-the-loop.md)). The simulator has one thread, and cannot see such a bug. We then ran the server's tests, and one fleet under faults, with an agent that listed the fields which the loop shares with other threads. It showed no other that lacked a guard.
- **Asking the finder to break the fix paid each time.** It found a new fault in the first fixes of N620, N622 and N624, within minutes.
- **W24's wait for trains of 0.3.0 was undone.** Its author's 640 seeds had passed, and the standing sweep failed one plain seed in 200.
- **A machine was lost with its notes.** Sweeps, testers' scripts and judges' verdicts that had not been committed went with it, as did the seeds of three unexplained failures.

## What has not been checked

- The new tests of N1, N5 and N33, the first ones of N2 and N10, and the Java ones of N120, N121 and N123, were not run against the code without their fixes. The finders' scripts failed before and pass now.
- Testers only read the fixes of N49, N73, N90, N145, N146, N220 to N222, N301, N305, N310 to N312, N320 and N321. None has looked at those of N323 to N325, N390 to N392, N440 or N460.
- C10, the alerts' rules and N392's outlines have no test in CI.
- What is left of N5, N60, N480, N624 and N626, N628's delay, and N2's growth of clocks, have no test that is expected to fail. Nor have the seeds that still fail.
- No tester has run the fixes of N463, N470, N520, N600, N611 or N631. The fixes of N64 and N631 met earlier builds only as the simulator imitates them.
- No fix was tried in code for what is left of N3, W33, W55, N72, W2, N31, N281, N341, N628 and N632, or for N94, N110, N246, N344, C26 and C54.
- The wider faults are not among CI's fresh seeds.

## Leads from the testers

These were read or seen once, and not reproduced.

- A depot that is restored from a 0.3.0 backup knows no absent trains, and may raise the feature level early.
- Removing an old authority may revive members that were revoked but not retired. Backups omit `owed/`, and the root's map of unproven writes.
- `Reissue.copy` may lower a tag in a blind write's `resolves` to another write's.
- A thief's altered contents at a cut-off depot may spread as copies, now that parted depots compare their writes.
- Copies of a retired member's receipts are never deleted.
- One clean stop took 34 s on busy cores, while a snapshot was being prepared.
- Seen once: a follower took 139 s behind a fetcher at 200 kB/s, and never tried its own fast link. `ParentCandidate.mayBeBottleneckOf` counts a backlog in units of 100,000 writes, and this one had 40,000 of 1 kB.
- N419's five seconds begin again on each link, so a depot whose link never lasts so long may never begin a snapshot.
- Seen once: after the authority had changed, a train that was parted from its neighbour had its writes held back.
- `RecordWrites.batch` gives every tag the first one's clock, which is wrong for a retry if `accept-loss` can split a batch across clocks.
- A run of `bin/plant-bugs` on 4be347c4 was stopped after 33 of its 46 bugs. Its 1,000 seeds missed `reclaim-join-in-second-pass`, which `ReclaimingTest` now catches, and the other 32 were caught.
- Three times of three: a restored depot that loses its outbox while it is still `restoring` shows feature level 0, until a train links and `accept-loss` runs. We did not trace it.
- On 6e63d86b, the second seed of `ReplacementTest.writesThatAnEmptyDepotTookWhileCutOffHoldOthersUpOnlyWhileTheyCross` failed: a depot was still `catching-up` two seconds after the writes began to cross. Later changes shifted the seed, which proves nothing, and we did not trace it.
- Seen once: a retry was saved twice a second after its keeper had linked. The two seconds of `ReceiptWait` may run out before the question is sent.
- While two slow takers hold N626's spools, a third gets no snapshot from a full depot.
- The Java client's `digest` may give up after 60 s on a large store.
