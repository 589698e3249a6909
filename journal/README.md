# The journal

One page for each decision: the problem, the options with their figures, why one won, and what we guessed wrong. A page describes the code as it then was, and is not brought up to date.
Older pages use some other words: a *removal* is a tombstone, a *mend* is a fix, and a *fellow* is a peer depot. [This page](names-and-packages-of-sync.md) has the rest.

## The idea

- [How a delta is found](resolving-deltas.md)
- [Why "ahead" and "unknown" start a reverse delta](ahead-and-unknown.md)
- [Clock lineage](clock-lineage.md)
- [An empty disk against promise 3](empty-disk.md)
- [What a replica knows that it lacks](known-gaps.md)
- [Finding the start of a delta](log-index.md)
- [The depot tree, and saying "current" down a chain](depot-tree.md)
- [Agreeing on a version with a release that cannot](link-versions.md)
- [Linking only with release 0.4.0](older-builds.md)

## Custody

- [The outbox](outbox.md), and [the code of a design that lost](outbox-by-clock)
- [Parcels beside the streams](parcel-exchange.md)
- [What a calm fleet costs](calm-costs.md)
- [What a connected train costs](calm-train.md)
- [Flushes in a storm](flushes-in-a-storm.md)
- [Far links, shares and stragglers](far-links.md): what keeps 60 depots `current` under overload, and beside a slow one.
- [Depots in trouble, and room to grow](depots-in-trouble.md): needless stragglers, recovery from an overload, founding, and what a calm depot spends.
- [Asking for held targets](held-targets.md): why a depot that was spared its peers' targets is still honest about `current`.
- [The record of links](record-of-links.md): how a disk that takes no writes still remembers whom to ask.
- [The roster, targets and roll calls](roster.md). It **supersedes** [the account of known gaps](known-gaps.md).
- [Refilling after damage, blind writes, and accepting a loss](refill.md)
- [A blind write never guesses](blind-writes-never-guess.md)
- [Looking outside a virtual machine before each commit](revert-signals.md)
- [A new disk refuses keys that may be retries](retry-window.md)
- [Hearing from every possible holder before a loss is accepted](hearing-every-holder.md)
- [What a train must prove](signatures.md)
- [A depot believes a train only about itself](believing-trains.md)
- [Asking everybody who could have been met](asking-everybody.md)
- [Forks in place of disputes](forks.md). It **supersedes** [disputed tags](disputed-tags.md).
- [A release to upgrade from, and messages that can grow](link-features.md)
- [Random seeds that still fail](failing-seeds.md)
- [The wider faults](wider-faults.md)
- [What custody costs](cost-of-custody.md)

## Records

- [The merge rules](merge-rules.md)
- [The cell layout: a row for each record](cell-layout.md)
- [When every write is `keep`](all-keep.md)
- [Conditional writes](conditional-writes.md)
- [Records larger than memory](large-records.md)
- [Reclaiming removals](reclaiming.md)
- [Users, roles and tokens](users.md)
- [Rules and history](rules-and-history.md)
- [Replacing only what a client saw](replaces.md)
- [Sending a train only its scope](scopes.md)
- [An index of the log by key, for scoped backlogs](range-index.md)
- [Scoped backlogs from a depot that is short of cores](stored-ranges.md)
- [What a scoped train answers](scoped-api.md)
- [How a scoped train uploads, and why its map is no copy](scoped-uploads.md)
- [Counters and sets](counters-and-sets.md)
- [Files](files.md)
- [The sync call and its checkpoints](sync-checkpoints.md)
- [The PostgreSQL mirror](postgres-mirror.md)
- [Offline tablets](tablets.md)

## Bytes

- [Rows against columns, block size, and repacking](rows-against-columns.md)
- [Bytes for other shapes of record](bytes-of-other-shapes.md)
- [Repacking sealed segments](repacking.md)

## The speed of catch-up

- [Applying writes: no memtable, and sorted runs from the source](applying-writes.md)
- [What profiling a catch-up taught](profiling.md)
- [Decoding and verifying blocks faster](decoding-blocks.md)
- [A long backlog: from 4.5 to 9 million writes a second](long-backlogs.md)
- [Looking for another quarter in the ten-minute catch-up](faster-catch-up.md)
- [Packed runs, and one flush for a whole backlog](packed-runs.md)
- [Waiting for a core](waiting-for-a-core.md)
- [The clients of a train that is catching up](client-latency.md)
- [What a live write costs](live-path.md)

## Long gaps

- [Snapshots at full size](snapshots.md). **Partly superseded** by [prepared snapshots](prepared-snapshots.md), wherever those can serve.
- [Compacted transfers, and snapshots that survive interruption](compacted-transfers.md). **Partly superseded:** the depot now [decides when to compact](depot-link.md).
- [Snapshots prepared ahead](prepared-snapshots.md)
- [One scan for all the trains that were off for a weekend](sharing-scans.md)
- [Measuring long gaps at full size](measuring-long-gaps.md)

## Links and fleets

- [Links that lose packets, and come and go](radio-links.md)
- [What a depot pays for in a storm](storm.md). **Partly superseded:** its admission by slots gave way to [scheduling](depot-link.md).
- [From 24 replicas to 2,400](fleet-scale.md). Its figures for 2,400 replicas are **superseded** by [a later run](fleet-runs.md).
- [The storm of 2,400 after the collapse](storm-after-the-collapse.md), and where its time goes. It **supersedes** [the earlier runs](fleet-runs.md).
- [The fleet of 2,400 with scopes, and with a cheaper backlog](fleet-with-scopes.md)
- [The fleet of 2,400 with the index of key ranges, and with cheaper live streams](fleet-with-the-index.md)
- [The last runs on many machines before release 0.5.0](last-runs-of-0.5.0.md)
- [The evening, full and scoped](the-evening.md)
- [Measuring the storm and the evening under real conditions](storm-benchmark.md)
- [Scheduling a depot's link](depot-link.md)
- [Moving to a depot that is much faster](faster-depots.md)
- [Packing once for all trains](packing-once.md), with shared scans, parked parcels, and when a train changes depot
- [A depot's share of the storm](depots-share-of-the-storm.md): trimmed blocks, rests, live headers, and pacing uploads
- [Trains that serve trains](neighbours.md)
- [Seeing the whole fleet from any depot](fleet-view.md)

## Queries

- [Queries and indexes](indexes.md). **Superseded** by the next, but for its decisions on order and sorting.
- [An index that keeps its own merge state](index-merge-state.md)
- [Regular expressions, and a page that hides no danger](selectors-and-conflicts.md)
- [Numbers in a selector's path](numbered-paths.md)

## Using it

- ["Not held" is not "absent"](not-held-is-not-absent.md)
- [What a tablet names, field by field](tablet-names.md)
- [Stored files and bad disks](stored-files-and-bad-disks.md)
- [Faults of the two web pages](faults-of-the-pages.md)
- [Faults of the first hour](everyday-faults.md), and [a newcomer's first hour afterwards](first-hour.md)
- [Importing other programs' files](import-formats.md), and [its timing script](import-formats/time-imports)
- [Scans on several cores](parallel-scans.md)
- [Everyday calls against other databases](everyday-calls.md)
- [Clients that waited for timers](waking-clients.md)
- [The syncs of a commit](syncs-of-a-commit.md)
- [Imports, the clients and the commands' start](imports-and-commands.md)
- [Keeping the clients level with the API](clients-and-the-api.md)
- [Turning the docs into a manual](manual.md)
- [Sources of the README's comparison](comparison.md)
- [Switches that are off by default](off-by-default.md)

## The process

- [The process: memory, collector and the path of a write](process.md). Its flags have since been [pruned](restructuring.md#the-jvms-flags).
- [A busy train's memory](train-memory.md)
- [Slow clients and long reads](slow-clients.md). **Partly superseded:** its separate budgets are now [one](budgets.md).
- [Limits and budgets](budgets.md)
- [Mending a damaged disk](mending.md)
- [Finding rot](rot.md)
- [Revoking a stolen train](revocation.md)
- [The fields of versions 4 and 5, in a thief's hands](link-fields.md)
- [Letting web pages in](browsers.md)
- [The client, the page and the runbook](tools.md)
- [The archive, and walking the runbook from it](release.md)
- [Restructuring for a newcomer](restructuring.md)
- [The names and packages of `sync`](names-and-packages-of-sync.md), and [how it grew, by feature](growth-of-sync.md)

## Checking

- [The simulator](simulator.md)
- [The shipped store under seeded faults](store-simulation.md)
- [Checking five promises from outside, for 2,400 replicas](checking-from-outside.md)
- [One launcher and one proxy for each language](one-launcher-one-proxy.md)
- [Cutting the power during an install](power-cuts-in-an-install.md)
- [The independent check](independent-check.md)
- [Against earlier versions and other databases](against-earlier-versions-and-peers.md): one train's catch-up, timed in turns.
- [The benchmarks' history](benchmark-history.md). **Partly superseded** by [BENCHMARKS.md](../BENCHMARKS.md).
- [Benchmarks of earlier releases](benchmarks-of-earlier-releases.md), which were not run again
- [The rig's reports and charts](fleet), and the charts of a catch-up's [seconds](catch-up-seconds.svg) and [bytes](catch-up-bytes.svg)
- [YCSB](ycsb.md)
- [Where the suite's time goes](suite-time.md)

## The known bugs

- [Every bug, with the open ones first](bugs/README.md), and [the suspicions](suspicions.md)
- [From the known issues to their bugs, and what found the first bugs](bugs.md)
- [What the mends cost](cost-of-the-mends.md), and [the fixes since d8a37b6d](fixes-since-d8a37b6d.md)
- [The unreleased work, and which of its fixes apply](unreleased-work.md)
- [An attack on where they meet](attack-on-the-seams.md)
- [What the testers found](testers.md)
- [The fixes since 0.5.0: what was checked, what they broke, and what is left](fixes-since-0.5.0.md)

## Checks against the promises

- [The second check of 5 January 2027](checks/2027-01-05-second.md)
- [The check of 5 January 2027](checks/2027-01-05.md)
- [The fifth check of 6 January 2027](checks/2027-01-06-fifth.md)
- [The fourth check of 6 January 2027](checks/2027-01-06-fourth.md)
- [The second check of 6 January 2027](checks/2027-01-06-second.md)
- [The third check of 6 January 2027](checks/2027-01-06-third.md)
- [The check of 6 January 2027](checks/2027-01-06.md)
- [The check of custody, on 8 January 2027](checks/2027-01-08.md)
- [The promise check after the last fixes](checks/2027-01-10.md)
- [The first check, at commit 0b2edc2](checks/first.md)
- [Attempts to refute the claims of impossibility](checks/refutations.md)
- [The promise checks since 42294490](checks/since-42294490.md)
- [The promise checks since 7f750409](checks/since-7f750409.md)
- [The promise checks since aee9440a](checks/since-aee9440a.md)
- [The promise checks since df9984c0](checks/since-df9984c0.md)
- [The promise check on the fixed code](checks/since-d8a37b6d.md)
- [Scripts that were replaced](checks/replaced-scripts)

## Tests that changed, and the verdicts on them

- [The first changed tests, judged](changed-tests.md)
- [Tests that changed with the tablet](changed-tests/since-df9984c0-tablets.md)
- [Rules of the independent check that custody changed](changed-tests/checker.md)
- [Tests that changed with the clients and the selectors](changed-tests/clients.md)
- [Tests changed with the manual](changed-tests/manual.md)
- [Tests changed with the outbox, the refill and blind writes](changed-tests/outbox.md)
- [Tests changed when parcels began to be exchanged](changed-tests/parcels.md)
- [A second judge's verdicts on tests changed since 42294490](changed-tests/since-42294490-verdicts.md)
- [Changes to tests since 42294490](changed-tests/since-42294490.md)
- [Changes to the outside checks since df9984c0](changed-tests/since-df9984c0-outside-checks.md)
- [Tests that changed with the fixes for damaged disks](changed-tests/since-7becd0a9-damaged-disks.md)
- [Changed tests of forged claims](changed-tests/since-7becd0a9-forged-claims.md)
- [Tests that changed with the mirror of the receipts (N5)](changed-tests/since-7becd0a9-receipts.md)
- [Tests that changed with the fix of N415](changed-tests/since-7becd0a9-roll-calls.md)
- [Two mistakes in the simulator's ledger](changed-tests/since-7becd0a9-seeds.md)
- [The judge of strict-history, after damage](changed-tests/since-7becd0a9-strict-history.md)
- [Verdicts on the checks changed since 7becd0a9](changed-tests/since-7becd0a9-verdicts.md)
- [Verdicts on the checks changed since 7f750409](changed-tests/since-7f750409.md)
- [Verdicts on the checks changed since aee9440a](changed-tests/since-aee9440a.md)
- [Verdicts on the checks changed since d8a37b6d](changed-tests/since-d8a37b6d.md)
- [Verdicts on the checks changed since dee485f8](changed-tests/since-dee485f8.md)
- [Tests changed with the roster](changed-tests/state.md)
- [Tests changed by the tidying](changed-tests/tidy.md)
- [Verdicts on the changed fault tests](changed-tests/verdicts.md)
- [Tests changed with link version 7](changed-tests/versions.md)

## Attempts that were not merged

- [L17-parted-depots.patch](attempts/L17-parted-depots.patch)
- [N362-own-answers-only.patch](attempts/N362-own-answers-only.patch)
- [N363-freed-parcels.patch](attempts/N363-freed-parcels.patch)
- [N6-undo-the-second-save.patch](attempts/N6-undo-the-second-save.patch)
- [S16-future-stamps.patch](attempts/S16-future-stamps.patch)
- [W24-absent-old-trains.patch](attempts/W24-absent-old-trains.patch)
- [crowd-bench.patch](attempts/crowd-bench.patch)
- [interned-patch-names.patch](attempts/interned-patch-names.patch)
- [short-turns-and-low-compilers.patch](attempts/short-turns-and-low-compilers.patch)
- [paced-train-reviews.patch](attempts/paced-train-reviews.patch)
- [paced-uploads.patch](attempts/paced-uploads.patch)
- [reader-takes-parts.patch](attempts/reader-takes-parts.patch)

## The manual's long forms

These keep the thresholds and rare cases that [the manual](../README.md#the-manual) leaves out.

| page | long forms |
|---|---|
| api | [in detail](api-in-detail.md) |
| architecture | [in detail](architecture-in-detail.md) |
| changelog | [in detail](changelog-in-detail.md) |
| depot-link | [in detail](depot-link-in-detail.md), [at 0.3.0](depot-link-at-0.3.0.md) |
| disk-faults | [in detail](disk-faults-in-detail.md) |
| failure-model | [in detail](failure-model-in-detail.md) |
| fleet-view | [in detail](fleet-view-in-detail.md), [at 0.3.0](fleet-view-at-0.3.0.md) |
| formats | [in detail](formats-in-detail.md) |
| known-issues | [in detail](known-issues-in-detail.md) |
| limits | [in detail](limits-in-detail.md), [at 0.3.0](limits-at-0.3.0.md) |
| long-gaps | [in detail](long-gaps-in-detail.md), [at 0.3.0](long-gaps-at-0.3.0.md) |
| neighbours | [in detail](neighbours-in-detail.md), [at 0.3.0](neighbours-at-0.3.0.md) |
| promises | [at 0.3.0](promises-at-0.3.0.md) |
| protocol | [in detail](protocol-in-detail.md) |
| queries | [in detail](queries-in-detail.md), [at 0.3.0](indexes-at-0.3.0.md) |
| reclaiming | [in detail](reclaiming-in-detail.md), [at 0.3.0](reclaiming-at-0.3.0.md) |
| rig | [in detail](rig-in-detail.md) |
| runbook | [in detail](runbook-in-detail.md) |
| scopes | [in detail](scopes-in-detail.md) |
| security | [in detail](security-in-detail.md) |
| upgrades | [in detail](upgrades-in-detail.md) |
