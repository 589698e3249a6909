# L3. Mending a damaged log deletes the sound copy of unsent writes

Status: open

Scripts: `second-fault-loses-unsent-writes`, `damaged-train-log-forces-snapshots-on-the-fleet`

## How it showed

Mending a damaged log deletes the sound copy of unsent writes. `second-fault-loses-unsent-writes`, `damaged-train-log-forces-snapshots-on-the-fleet`
Two bad sectors that hold only a depot's records lose all 201 of the train's own. One alone forces a snapshot on every depot and train. `StoreRecovery.run` and `Log.discard` raise the cutoff over unsent writes.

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
