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

## Building first, and then testing side by side

**The problem.** `.ci/run` took about 30 minutes on 32 cores, and once 47. Maven starts a module only when those below it have passed their tests, so nearly everything ran in a row: 2 minutes before Maven, 3 for the lower modules, 7 for the server and the simulator, 2 to 5 for `cli`, 12 to 14 for `lab`, and 2 for the TypeScript client. One failed unit test also hid every later result.

`bin/test` now builds and lints everything first. Then three stages run side by side: the unit tests, the tests with real processes, and the TypeScript client's. `RigIT` and `DemoIT` still come last, and alone. A machine with fewer than 24 cores or 60 GB runs the same stages in a row, on as few forks as before.

| option | verdict |
|---|---|
| One Maven for each module | Rejected. Without `--also-make` the modules must be installed in the user's repository. With it, tests must be picked by a pattern of names, and one that fits no pattern would silently never run. |
| One Maven for each kind of test, over all modules | Chosen. It picks nothing by name. The unit tests still go from the lowest module up, which also keeps the simulator's load away from the checks from outside. |
| `--fail-at-end` | It skips every module above a failed one. `--fail-never` does not, but exits with 0, so the script demands Maven's line `BUILD SUCCESS`. |
| Six forks for the tests with real processes, in alphabetical order | Chosen for large machines. Their classes add up to about 2,400 s, and `BenchIT`, the longest, used to start last. |
| Pylint and the release's build in the background | Chosen. They held up Maven for about 35 and 40 s. |

We planted a failure in `clock`'s unit tests and one in `cli`'s tests with processes, and ran `bin/test` on a few classes of each kind. It ran the later modules, named the failed stages, and exited with 1. We also replaced the six steps of `.ci/run` with stubs and failed each in turn, and each failure failed the run.

### `OperatorIT` was not a slow product

It took 293 s in one run and 138 s in another, and the two classes beside it had slowed by the same factor. Its 16 tests start dozens of JVMs one after another, and began while the caches for quick starts were still being made. We had suspected those caches, but the commands cost no more than they did. These are CPU-seconds of single runs, without TLS:

| build | `put` | `status` | `backup` | `export` | `import` | `verify` |
|---|---|---|---|---|---|---|
| 7f750409, with no cache | 1.4 | 1.2 | 1.9 | 2.3 | 2.5 | 0.9 |
| 42294490 | 1.5 | 1.5 | 2.3 | 2.4 | 2.4 | 0.9 |
| df9984c0 | 0.9 | 0.8 | 2.2 | 2.6 | 2.4 | 1.7 |

Only `verify` costs more, which we did not trace. The caches are now made before any test, and the class runs one test for every eight cores at once.

### A timed test in disguise

`BenchIT` demanded fewer than 13 bytes on the link for each of 50,000 writes, and once got 13.3. Our first guess was the live writes, but the figure rises without them too, since heartbeats take 3 to 8 KB a second during a catch-up.

| live writes a second | seconds | bytes a write |
|---|---|---|
| none | 0.9 to 1.5, in seven runs | 11.5 to 11.7 |
| none, on a part of one core | 19, 21 and 38 | 13.6, 14.1 and 14.4 |
| 200 | 1.7 and 1.8 | 12.0 |
| 200, on a part of one core | 43 | 17.0 |

So the bound on the link now grows with the catch-up's duration, and is 13 at 1.5 s. `BacklogSizeTest` bounds the encoding of the same backlog with no clock at all. It gets 9.0 bytes and allows 9.5, where the old bound left room for nearly 10.

We searched the other tests with real processes for clocks and sleeps. None bounds a speed from below, except by its time limit. `ReplacementIT` demands that bystanders never change state, which a stall of many seconds would break. `CountersIT` strikes after fixed sleeps, so a slow machine makes it weaker, and not red.

### What the first whole run found

It ran 8191414a on 32 cores that other work kept at a load of 80 to 210, so **its times say little about a quiet machine**. It ran every class of tests that an earlier run had, and skipped no test.

| step | minutes | tests |
|---|---|---|
| building and linting, and the caches | 6 | |
| the unit tests, of which the simulator's took 18 and the server's 14 | 24 | 5,770 |
| beside them, the tests with real processes | 17 | 144 |
| beside them, the TypeScript client's | 3 | 85 |
| `RigIT` and `DemoIT` | 2 | 3 |
| the whole | 32 | |

In a row, those steps would have taken 52 minutes. From the modules' times in a quieter run we expect 15 to 18 on an idle machine, which is an estimate. Four tests failed, and the one run showed them all.

`LinkProxyTest` failed on a busy machine, by an old race in the proxy. A reset closed one end before it had marked the other, so the relay could pass on an orderly close. In 8,000 resets, 259 ends saw a close before the mend, and none after it.

`DiskFaultsIT.anIndexGivesWayToTheWritesOfAPeer` failed by a race in its set-up. If the index was still growing while the test filled the disk, it rightly dropped itself, and the ballast took its room, so nothing was left to give way. A script of the same steps, on busy cores, did that once in 24 runs, and showed an empty folder of indexes on a full disk. The test now pauses the train while it fills the disk, and the script then passed 36 times in 36.

`ReplacementIT` saw a bystander change state. The train was on its second choice of depot, most likely because all the replicas had started at once, and it moved back during the replacement, as it should. The depots now start first, and the test waits until each bystander is on its first choice.

`StoreRunIT` took 450 s against its limit of 300, at a load of about 200 on 32 cores. Most of that load was other work, but the simulator's own tests also fill every core. They never read the clock, so they now run at a lower priority. The run also lacked 9c356eef, which ends a spin in the store, and we do not know which of the two slowed it. With that commit, its 12 seeds took 60 s on four shared cores.

In a second whole run, on 88c175d7 at a load of about 60 to 160, the build took 5 minutes, and the tests with real processes passed in 12. `BenchIT` alone took 11 of those, so splitting it is the next gain.

**On a quiet machine, the whole of `.ci/run` passed on 3b909cb8 in 15.7 minutes.** The build took 3, the tests with real processes 7, the unit tests 11 beside them, and the timeline tests 2.

## A red run whose test has no name

**The problem.** 087baeb4 failed on a slow host, after 39 minutes, although the same code had passed in 16. Only the end of the output was kept. It said that the tests with real processes had failed, and that the unit tests had passed. So the cause was not a fresh seed of the simulator, which had been everybody's first guess.

We did not find the test. All of those tests passed in four whole runs: two on five cores with four forks, one on 32 cores with six forks, and one within `.ci/run`. Other work kept the machine at a load of 80 to 160 meanwhile. Two more runs were stopped half way, with no failure. By reading, the likeliest are `ReplacementIT`, whose bystanders must never change state, and the limits of five minutes in `FloodIT` and `StoreRunIT`, since the last has already taken 450 s on a starved machine.

All three depend on getting cores. That commit was also the first to run them beside the unit tests, which fill every core, and the four runs before it had passed. So the unit tests now finish first, which adds about the length of the tests with real processes. No limit, seed or workload has changed. A failed run now ends with its failed tests and its seeds, from `bin/list-failures`, so the next one will have a name.
