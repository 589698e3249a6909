# Reclaiming tombstones, in detail

These passages were shortened or left out when [the manual's page](../docs/reclaiming.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases. [The form at release 0.3.0](reclaiming-at-0.3.0.md) is longer still.

## What an operator sees

- Depots keep the tombstones that a transfer needs while it advances, for up to ten times that period. Keep the period above a tenth of your slowest transfer. A transfer that stalls for a whole period may have to start again.

## How it works

Each replica keeps a **reclaimed map**, which is the set of writes whose tombstones it may have dropped. `GET /v1/clocks` shows it.

A depot advances that map over writes that are old enough, once a peer holds them and so does every depot that it has heard from in 30 days. A train never passes its depot, and a train with no depot waits twice as long.
Ages are measured in running time, so a wrong wall clock cannot hurry them. These rules only avoid needless whole snapshots: safety does not depend on them. Each time the map advances, a background pass removes the tombstones from the store.

Before each advance, a depot reads its store, and notes the few records that will keep no trace of some removal. In any other record, it can still tell which value a [blind write](../docs/protocol.md#blind-parcels) replaces when a damaged train returns late. The notes cover about ten times `--reclaim-after`.

Deltas cannot bring a deleted value back, because a log never takes a write twice, and a tombstone is dropped only once the reclaimed map also covers the value that it removes. A snapshot could do so in two ways, and each has a rule:

1. *The source has a value whose tombstone the receiver has dropped.* The receiver discards every incoming value that it had already applied, and reclaims nothing during the transfer.
2. *The receiver has a value whose tombstone the source has dropped.* The source sends a whole snapshot to any receiver that lacks part of its reclaimed map. If that map covers one of the receiver's values, and the snapshot lacks the value, then it must have been deleted, and the receiver removes it. The receiver also adopts the source's reclaimed map.

This is how an observed-remove set is merged without tombstones. It must read every record, so it is used only beyond the reclaimed map. [The journal](reclaiming-at-0.3.0.md) covers interrupted transfers.
