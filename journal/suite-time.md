# Where the suite's time goes

**The problem.** `.ci/run` took 540 and 545 s on 32 cores, when its budget was ten minutes. The first of those runs used 27.5 minutes of CPU, so on average three cores were busy.

Maven's share was 458 s. Its modules wait for each other's tests, and each ran two test classes at a time, however many cores there were. The TypeScript client and the short independent check took the other 80 s.

We replayed that run's times for each class, in their order, on more forks. **Only the sums are measured.** With two forks, the replay comes within 3 s of what each module's tests took.

| tests of | sum over classes, s | 2 forks | 4 forks | 6 forks |
|---|---|---|---|---|
| `record` | 18 | 10 | 5 | 5 |
| `store` | 77 | 40 | 26 | 24 |
| `simulator` | 200 | 122 | 72 | 60 |
| `server`, beside `simulator` | 138 | 73 | 36 | 28 |
| `lab`, with real processes | 242 | 140 | 86 | 70 |

So `bin/test` now uses four forks on 16 cores or more, which by that replay saves about two minutes. On fewer cores nothing changes. Each fork still has at least four cores, where on a machine of two it has one at best.

| left alone | why |
|---|---|
| six forks | They would save about 25 s more, for half as many replicas and browsers again in memory. |
| `RigIT` and `DemoIT`, 74 s, one after the other | They strike by the wall clock, and so are given the cores to themselves. |
| the TypeScript client's tests beside the independent check | It would save under 30 s, and `bin/test` would no longer be the one command that runs every test. |

## The simulator's tests in one process

The suite later grew to 45 minutes, of which the simulator's module took 26. Its scripts ran on four processes without the optimising compiler, and one class kept a process busy for 16 minutes. Each test has a world of its own, so they now run side by side in one process, with that compiler. The 3,123 scripted tests then took under six minutes and 2,700 CPU-seconds, on a machine with a load of over 100.

## The checks from outside, beside Maven

The release's check, the short independent check and the known bugs' scripts took about six minutes after Maven had finished. They now get a clone and a build of their own, and run while Maven's first modules leave most cores idle. Those that take fixed ports run in a network namespace. The extra build and the release come first, and take a minute or two, since two Mavens must not fill one repository at once. We have not timed the old and the new order on one commit.

The goal of 20 minutes for the whole of `.ci/run` is not yet met. The tests with real processes still run one module after another, since some strike by the wall clock.
