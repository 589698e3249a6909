# W2. One bad block empties a train in a tunnel

Status: mended

Scripts: `one-bad-block-empties-a-train-in-a-tunnel`

## How it showed

One bad block empties a train in a tunnel. `one-bad-block-empties-a-train-in-a-tunnel`
All its other records give 503, the port closes for up to 3 s, and a record that the crew then deletes comes back. `HttpApi.diskProblem` condemns the store with no peer to refill it.

## Cause

Whatever met a bad block stopped the replica to have its store replaced, whether or not anything could refill it.

## Mend

Damage is only noted (`StoreHealth`), and fails the read, the `keep` write or the snapshot that met it. `StoreReplacement` alone gives a store up: once the log, read through, or a linked peer holds all of it. That peer must not have said that its own store is damaged (`StoreUnsound`).
The clients' port stays open across the restart (`ClientPort`), and connections in use end with their next answer. A compaction that meets the block no longer stops flushes (see C24).
A store also opens around a table whose end is damaged or refused. It still cannot open, and is set aside at once, if the damage is to its MANIFEST or its newest label, or a table is missing. A train in a tunnel is then `restoring`, and gives 503.

## Test

`StoreFaultTest.onlyTheCallsThatNeedTheBlockFail…` failed when the store was given up at once, and `aTableThatCannotEvenBeOpened…` without its mend. `StoreReplacementTest`. The script passes, also with `--control`.

## Attack

None yet.

## Cost

Records in the bad block give 503 until a sound peer is linked, and so do scans across it. One new message, of version 4; an older peer, or one that has yet to find its own damage, is taken to be sound. A replacement waits 3 s longer.
