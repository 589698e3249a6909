# W5. A depot with no `--peer` is `current` on an empty, old or restored disk

Status: open

Scripts: `lone-depot-denies-records-after-losing-its-disk`, `restored-hub-says-current-at-once`

## How it showed

A depot with no `--peer` is `current` on an empty, old or restored disk, and vouches for others, even after a peer has shown it what it lacks.
`lone-depot-denies-records-after-losing-its-disk`, `restored-hub-says-current-at-once`. See `isSoleDepot` and `onOldDisk` in `ReplicaStateTracker`. Rules 2 and 3.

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
