# The journal

One page for each decision: the problem, the options with their figures, why one won, and what we guessed wrong. A page describes the code as it then was, and is not brought up to date.
What older pages call a *removal* is now a tombstone.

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

- [The outbox](outbox.md)
- [Parcels beside the streams](parcel-exchange.md)
- [What a calm fleet costs](calm-costs.md)
- [What a connected train costs](calm-train.md)
- [Far links, shares and stragglers](far-links.md): what keeps 60 depots `current` under overload, and beside a slow one.
- [Depots in trouble, and room to grow](depots-in-trouble.md): needless stragglers, recovery from an overload, founding, and what a calm depot spends.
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
- [The tests that it changed, and the verdicts on them](changed-tests)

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
- [The fleet of 2,400 with the index of key ranges, and with cheaper live streams](fleet-with-the-index.md) has the latest runs.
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

- [Faults of the first hour](everyday-faults.md), and [a newcomer's first hour afterwards](first-hour.md)
- [Importing other programs' files](import-formats.md)
- [Scans on several cores](parallel-scans.md)
- [Clients that waited for timers](waking-clients.md)
- [The syncs of a commit](syncs-of-a-commit.md)
- [Imports, the clients and the commands' start](imports-and-commands.md)
- [Keeping the clients level with the API](clients-and-the-api.md)
- [Turning the docs into a manual](manual.md), which links to the detail that was moved here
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
- [The names and packages of `sync`](names-and-packages-of-sync.md)

## Checking

- [The simulator](simulator.md)
- [The shipped store under seeded faults](store-simulation.md)
- [Checking five promises from outside, for 2,400 replicas](checking-from-outside.md)
- [One launcher and one proxy for each language](one-launcher-one-proxy.md)
- [Cutting the power during an install](power-cuts-in-an-install.md)
- [The independent check](independent-check.md)
- [The benchmarks' history](benchmark-history.md). **Partly superseded** by [BENCHMARKS.md](../BENCHMARKS.md).
- [Bugs, and what found them](bugs.md)

## The known bugs

- [One file for each](bugs), and [the suspicions](suspicions.md)
- [What the mends cost](cost-of-the-mends.md), and [the fixes since d8a37b6d](fixes-since-d8a37b6d.md)
- [The unreleased work, and which of its fixes apply](unreleased-work.md)
- [An attack on where they meet](attack-on-the-seams.md)
- [What the testers found](testers.md)
- [Changed tests, judged](changed-tests.md)
- [Tests changed since 7f750409, judged](changed-tests/since-7f750409.md)
- [Tests changed since aee9440a, judged](changed-tests/since-aee9440a.md)
- [The promise checks since aee9440a](checks/since-aee9440a.md)
- [Tests changed since 42294490, judged](changed-tests/since-42294490.md), and [a second judge's verdicts](changed-tests/since-42294490-verdicts.md)
- [The promise checks since 42294490](checks/since-42294490.md)
- [Tests changed since d8a37b6d, judged](changed-tests/since-d8a37b6d.md), and [those since dee485f8](changed-tests/since-dee485f8.md)
- [The checks against the promises](checks)
