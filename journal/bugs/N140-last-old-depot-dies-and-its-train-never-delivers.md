# N140. If the last 0.3.0 depot dies, its train delivers neither that depot's last writes nor its own

Status: mended

Found by: a model that tested the code that followed d8a37b6d, on real processes.

## How it showed

Under TLS, the last depot of release 0.3.0 was cut off from its upgraded fellow, confirmed a write with `wait_for=peer`, and was destroyed and retired. Its train then linked with the other depot. After 75 s that depot was `current` without that write, and without the train's own.

## Cause

A 0.3.0 depot signs no maps. Retiring it raised the feature level at once, because `LevelReview` made only trains with neighbours wait. `WriteCheck` then refused the depot's write, and the train's own waited behind it.

## Fix

One rule covers N140 to N143: the level waits until no member can be carrying a write that it cannot prove.

Every train notes what it holds once all its sources can sign. It says that it supports the level only when a linked peer, which supports the level itself, has shown that it holds all of that. A train without neighbours that holds only its own writes needs no such word.

`Confirmations.heldByDepots` was considered as the evidence and rejected, because it also counts the word of the dead depot.

## Test

`FeatureLevelTest.theLevelWaitsForATrainThatMayBeCarryingADeadDepotsWrites`.

## Cost

Every train must now link once after the last depot is upgraded and has a certificate with its role. Before, only trains with neighbours had to. A fleet can therefore stay unguarded against a stolen train for longer. No format changes.

## What the rule does not cover

These come from reading, and were not run. In each the writes stay on the train, and `accept-loss` on the refusing replica takes them.

- A train that still runs d8a37b6d claims support by the old rule.
- The word of one depot is enough. If that depot dies before it passes the writes on, and before the train has asked it for a signed map, they are unsigned again.
- A train that lists no depot may carry a retired member's unsigned writes to a neighbour that already demands signatures.
