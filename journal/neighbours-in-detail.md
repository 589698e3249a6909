# Neighbours: trains that serve trains, in detail

These passages were shortened or left out when [the manual's page](../docs/neighbours.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases. [The form at release 0.3.0](neighbours-at-0.3.0.md) is longer still.

## Turning it on

A train's state is still judged against its own depot, so a train that reaches only neighbours is `offline`. A neighbour's copy satisfies `?wait_for=peer`, but `unsent_writes` falls only when a depot confirms the writes.
A train that lists no depot is therefore never `current`, and never passes `status --until-synced`. Give it a depot before you wipe it. On an empty disk, it is `restoring` until it has caught up with a neighbour that is not restoring, and its recent neighbours have answered its [roll call](../docs/runbook.md#replacing-a-train).

Remove `--neighbour` from a train only when it is current at a depot, since it then stops keeping the writes that it carries for others.

## How it works

Each train tells its neighbours the path by which writes reach it, which prevents loops. The best root is one whose depot answers and whose backlog is smallest, so a returning train never holds back a current one.
A train chooses the shallowest parent that has fewer than three children and whose log covers its gap. Slow trains end up as leaves. A train offers to be a parent only while it can log what arrives and is not taking a snapshot.

| what fails | what the trains do |
|---|---|
| A parent, or the fetcher's depot, is silent for 2.5 s. | They rejoin the rest of the tree, or the best of them becomes the fetcher. |
| The fetcher's depot is cut off from a follower's depot. | The follower notices within 5 s, unless the fetcher has a backlog, and avoids that fetcher. |
| A backlog would take over 90 s more. | Every 20 s one child tries its own link, and keeps it if it is twice as fast. |
| A train loses five parents in quick succession. | It uses its own depot for 10 s. |

See also [the limits](../docs/limits.md#neighbours), [the figures](benchmarks-of-earlier-releases.md#neighbours) and [the full rules](neighbours-at-0.3.0.md).
