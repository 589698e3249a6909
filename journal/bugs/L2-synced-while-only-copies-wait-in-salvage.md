# L2. A train says `current`, 404 and "0 unsent" while its own saved writes wait in `salvage/`

Status: mended

Scripts: `synced-while-only-copies-wait-in-salvage`, `current-without-its-own-saved-writes`

## How it showed

A train says `current`, 404 and "0 unsent" while its own saved writes wait in `salvage/`. `synced-while-only-copies-wait-in-salvage`, `current-without-its-own-saved-writes`
16 bad bytes strand 500 intact writes, and `--until-synced` passes. A record that the train deleted shows again. `Salvager.tick` clears `pending` once any depot is caught up with, and `Confirmations` ignores salvage.
Rules 2 and 6. Trap: a gap that can never be filled must not leave the train with no way out. The runbook's way of accepting a loss skips `tideline salvage`, and so loses the intact writes too.

## Cause

Nothing outside `Salvager` knew what a set-aside log held, and it stopped counting as soon as any depot had been caught up with.

## Mend

`SalvagedLog.known()` names every write that the log had, from its last head, its blocks and `open-spans`. `Salvager` passes that to the [account of gaps](../known-gaps.md), so the replica stays `restoring` until it holds them, and counts them in `unsent_writes`. While intact writes wait, `--until-synced` fails.
The way out is `tideline salvage`, which marks what it has printed, and then `accept-loss`, which refuses before that. Placing no longer waits for a depot's word.

## Test

`RecoveryFromDamageTest.writesBehindOneThatNobodyHasAreNeverShownAndNeverThrownAway` demanded the old behaviour, and now demands the new. `SalvagedLogTest.aLostEndIsAwaited`. Both scripts pass, also with `--control`.

## Attack

Ran a train whose intact writes wait behind a gap: it says `restoring`, and counts them as unsent. Nothing was found. `accept-loss` and `tideline salvage` were only read.

With real processes a damaged train stayed `restoring` with 51 unsent writes, logged `not handed over`, and refused `accept-loss` until `tideline salvage` had been run. After the runbook's steps the depot had all 50 intact writes, and `--until-synced` passed only once `salvage/` had been moved away. Nothing was found.

A later attack: Sixteen kinds of damage were done to a train with 101 unsent writes, and seven to a lone depot. If `log/` was lost and the store set aside, the train said `current`, 404 and no unsent write; that was mended and rechecked. In the others the state, `verify`, `accept-loss` and `salvage` were right.

## Cost

A train that has lost one of its own writes stays `restoring` until an operator comes. A new file `printed` in a set-aside log.
