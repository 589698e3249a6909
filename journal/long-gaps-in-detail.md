# Long gaps, in detail

These passages were shortened or left out when [the manual's page](../docs/long-gaps.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases. [The form at release 0.3.0](long-gaps-at-0.3.0.md) is longer still.

A train that has been away for six hours has missed 650 million writes, but most of them have since been overwritten. Sending them all takes four times the bytes of sending only what changed. This page says when Tideline sends only what changed. [The journal](long-gaps-at-0.3.0.md) has the messages and rare cases.

## When a delta is switched to compacted

1. The delta would take over 45 s at the speed of the train's own link or cores, and at least half of that time is still to come.
2. A compacted transfer would finish at least a quarter sooner. A train that [fetches for neighbours](../docs/neighbours.md) counts one transfer for each of them too.
3. The depot has a snapshot prepared, or can make one without delaying another train.

A depot offers a compacted transfer only of writes that another depot is known to hold, apart from the last few seconds. A train installs one only after a peer has its own writes. Otherwise a depot might later need those writes from the train, and could get them only as a snapshot.

## Scoped trains

The depot sends the prepared bands of those ranges if it has them, and cuts the pages at their edges on several cores. Otherwise it scans just those ranges. Trains share a scan only if their scopes are equal.

## Prepared snapshots

The keys are split into **shards** of a few megabytes, and each shard into **bands** by when the values arrived. A train is sent only the bands that hold a write that it lacks:

    arrived     10 h ago      6 h       3 h     1 h   20 min  now
    shard 1     |      |      |    |    |###|###|##|##|#|#|#|#|
    shard 2     |      |      |    |    |###|###|##|##|#|#|#|#|      # sent to a train that left 2 h 50 min ago

Every few minutes the depot adds a band to each shard, and rebuilds a tenth of the shards to drop replaced values. A train gets about a quarter more bytes than a scan would send, and then the last few minutes as a delta.

Preparing takes at most 0.4 of a core, and 2 to 3 GB of disk at that size. It starts once the store is over 1 GiB and 30% of what was written has been replaced. It stops if under 1 GiB of disk is free, or if it cannot keep up.
`TIDELINE_JAVA_OPTS=-Dtideline.prepareEagerly=true` turns it on in a small test fleet.

If no prepared snapshot fits, the depot scans its store, one scan at a time. It keeps the result for half an hour, and shares it with other trains unless that would double their transfer. A scan takes in a tenth more writes than its first train lacks, and what that train has just uploaded, so that it also suits the trains that follow.

## Resuming after an interruption

A snapshot arrives in order of key, and is saved to disk as it comes. After a cut, a crash or a change of depot, the train asks for the keys that remain. Its ranges of keys may then date from different instants, which no reader may see.
So the train also fetches a delta that starts at the oldest of those instants, and installs everything together. Merging a write twice changes nothing, so all ranges end at the same instant.
If that delta is too slow by the rule above, another compacted pass takes its place.

A change of depot loses the shard in progress, which is 3 to 7 MB on the railway. If the new depot still lacks some writes of the snapshot, the train waits up to 40 seconds for it to catch up, and then starts that snapshot again. A train that alternates between depots that are cut off from each other finishes only once it stays with one, or once they meet again.
A partial snapshot confirms no write, and is discarded if it is damaged or if clients need the disk space.
