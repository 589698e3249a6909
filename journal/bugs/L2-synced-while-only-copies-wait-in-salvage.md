# L2. A train says `current`, 404 and "0 unsent" while its own saved writes wait in `salvage/`

Status: open

Scripts: `synced-while-only-copies-wait-in-salvage`, `current-without-its-own-saved-writes`

## How it showed

A train says `current`, 404 and "0 unsent" while its own saved writes wait in `salvage/`. `synced-while-only-copies-wait-in-salvage`, `current-without-its-own-saved-writes`
16 bad bytes strand 500 intact writes, and `--until-synced` passes. A record that the train deleted shows again. `Salvager.tick` clears `pending` once any depot is caught up with, and `Confirmations` ignores salvage.
Rules 2 and 6. Trap: a gap that can never be filled must not leave the train with no way out. The runbook's way of accepting a loss skips `tideline salvage`, and so loses the intact writes too.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
