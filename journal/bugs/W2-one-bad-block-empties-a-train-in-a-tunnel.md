# W2. One bad block empties a train in a tunnel

Status: partly mended

Scripts: `store-is-given-up-where-restoring-cannot-end`

## How it showed

One bad block empties a train in a tunnel. `one-bad-block-empties-a-train-in-a-tunnel`
All its other records give 503, the port closes for up to 3 s, and a record that the crew then deletes comes back. `HttpApi.diskProblem` condemns the store with no peer to refill it.

## Cause

Whatever met a bad block stopped the replica to have its store replaced, whether or not anything could refill it.

## Mend

Damage is only noted (`StoreHealth`), and fails the read, the `keep` write or the snapshot that met it. `StoreReplacement` alone gives a store up: once the log, read through, or the linked peers between them hold all of it. A peer that has said that its own store is damaged (`StoreUnsound`) does not count, here or for `--until-synced`. The first form wanted one peer to hold it all, and a depot and two trains then waited for each other for ever.
The clients' port stays open across the restart (`ClientPort`), and connections in use end with their next answer. A compaction that meets the block no longer stops flushes (see C24).
A store also opens around a table whose end is damaged or refused. It still cannot open, and is set aside at once, if the damage is to its MANIFEST or its newest label, or a table is missing. A train in a tunnel is then `restoring`, and gives 503.

**What is left,** with no time to try:

- A store is given up even where no depot can then end the restoring, such as beside the survivor of two depots. The records come back, but reads get 503 until the other depot does, or `accept-loss`. It should wait for a depot whose word counts.
- A damaged store that holds writes which are in no log and on no linked peer is never replaced, and no snapshot gets past its bad block. So peers that need one wait for an operator to create `store/DAMAGED`, and the status does not say so. No script shows this.

## Test

`StoreFaultTest.onlyTheCallsThatNeedTheBlockFail…` failed when the store was given up at once, and `aTableThatCannotEvenBeOpened…` without its mend. `StoreReplacementTest`, whose `peersThatHoldItAllOnlyBetweenThemAreEnough` failed without its mend. The check in `--until-synced` has no ordinary test yet; an attacker's script for it passes. `one-bad-block-empties-a-train-in-a-tunnel` passes, also with `--control`.

## Attack

Beside a bad block, reads, scans, queries, counts, exports and backups were right, or failed openly. Three findings were mended and rechecked: every write got 503 once a compaction had met the block, a train gave up its store for a depot whose own was damaged, and one bit near the end of any table emptied a train at its next start. After that last mend, 18 trials of damage to a table's end gave no wrong answer. Still open: a *refused* sector at a table's end empties a train in a tunnel.

## Cost

Records in the bad block give 503 until a sound peer is linked, and so do scans across it. One new message, of version 4; an older peer, or one that has yet to find its own damage, is taken to be sound. A replacement waits 3 s longer.
