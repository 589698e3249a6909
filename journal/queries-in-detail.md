# Queries and indexes, in detail

These passages were shortened or left out when [the manual's page](../docs/queries.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases. [The form at release 0.3.0](indexes-at-0.3.0.md) is longer still.

## Selectors

Types sort in the order missing, null, numbers, strings, objects, arrays, booleans. Ties and unsorted results are in order of id. MongoDB differs here: it ties a missing field with null, and sorts an array by its least or greatest element. If a path with a number in it leads to several values, the record sorts by those that start within their first MiB.

## Live queries

Between runs, a comment every five seconds says that the last result still holds. During a run, or a wait for an index, the replica sends an empty line every ten seconds, and the header `Tideline-Keep-Alive-Millis` states that interval. After 30 seconds of silence, the Java client throws `NoAnswer`, and the TypeScript client calls `onDisconnect` and reconnects.

### How an index keeps pace with a catch-up

Updating an index usually means reading each changed record, which would take ten times as long as the catch-up. So an index keeps its own copy of its fields' values and tags, and merges each sorted batch of writes into that copy without reading the store. It is normally ready as soon as the replica is current.

After a crash, an index replays the log from its last checkpoint. Its files in `indexes/` may be deleted at any time, and are rebuilt. [The journal](indexes-at-0.3.0.md) has the details, and [limits](../docs/limits.md#queries-and-indexes) lists the slow cases.
