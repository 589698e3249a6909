# W7. A train is `current` at a depot that is `offline`

Status: open

Scripts: `train-is-current-at-an-offline-depot`, `hub-forgets-that-it-is-cut-off`

## How it showed

A train is `current` at a depot that is `offline`, also with no link cut, after the depot was paused. `train-is-current-at-an-offline-depot`, `hub-forgets-that-it-is-cut-off`
`PeerAnnouncements.isBehind` ignores both `OFFLINE` and `cutOff`, and `KnownDepots.forgotten` is not saved. Rule 4. Trap: older trains ignore both, so send them a lag.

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
