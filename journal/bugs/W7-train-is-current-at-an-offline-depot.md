# W7. A train is `current` at a depot that is `offline`

Status: mended

Scripts: `train-is-current-at-an-offline-depot`, `hub-forgets-that-it-is-cut-off`

## How it showed

A train is `current` at a depot that is `offline`, also with no link cut, after the depot was paused. `train-is-current-at-an-offline-depot`, `hub-forgets-that-it-is-cut-off`
`PeerAnnouncements.isBehind` ignores both `OFFLINE` and `cutOff`, and `KnownDepots.forgotten` is not saved. Rule 4. Trap: older trains ignore both, so send them a lag.

## Cause

A train ignored `offline` and `cutOff` in its depot's heartbeats. A depot that only others dial was never `offline`, and forgot its fellows after a retention.

## Mend

A depot is `offline` without a link to any peer or fellow, until that link's first heartbeat. Its trains are too, and older ones are sent a lag. Fellows are kept until they are retired or revoked, and a retired depot is no longer a peer.

## Test

`OfflineTest.aTrainAtAnOfflineDepot…` and `aHubRemembersItsFellows…` failed on the code before the mend. `train-is-current-at-an-offline-depot` passes in its modes `cut-off` and `paused`, and so does `hub-forgets-that-it-is-cut-off`.

## Attack

Its first script was rerun and passed. In the simulator a depot that died under load left the other three, and their trains and a yard, `current` on ten seeds. Nothing was found.

A later attack: A hub, and a depot that dials, said `offline` with their trains when cut off, across restarts, with the file `fleet` deleted, and after a retired fellow had come back and gone again. Nothing was found. Both scripts pass with `control`.

## Cost

`wait_for=current` and `--until-synced` fail at the survivor of two depots, and on its trains, until the other is back or retired.
