# W5. A depot with no `--peer` is `current` on an empty, old or restored disk

Status: mended

Scripts: `lone-depot-denies-records-after-losing-its-disk`, `restored-hub-says-current-at-once`

## How it showed

A depot with no `--peer` is `current` on an empty, old or restored disk, and vouches for others, even after a peer has shown it what it lacks.
`lone-depot-denies-records-after-losing-its-disk`, `restored-hub-says-current-at-once`. See `isSoleDepot` and `onOldDisk` in `ReplicaStateTracker`. Rules 2 and 3.

## Cause

A depot with no `--peer` took itself for a new fleet at every start, and ignored a peer that showed it to be old.

## Mend

Only `--new-fleet` founds a fleet. Without it the depot needs a sound depot's word, or a sound train's once every depot that its folder or a train names is in reach. Own writes that a peer holds, and what a train had when it linked, are saved in [the account of gaps](../known-gaps.md). A train keeps the depots' names although the depot that gave them is revoked.

## Test

`RestoringTest.aLoneDepotOnANewDisk…` and `aHubOnANewDisk…` failed on the code before the mend. The simulator no longer excuses such a depot. `lone-depot-denies-records-after-losing-its-disk` passes in its modes `empty`, `old` and `hub`, and so does `restored-hub-says-current-at-once`.

## Attack

Replacing a hub by the runbook revokes its certificate, which made its trains forget every depot that it had named, so the empty hub said `current` and 404 for a write that its spoke had confirmed. That was mended, and rechecked with real processes under TLS. A rolling upgrade from 0b2edc2 and back, for a hub and for a lone depot, with depots and trains wiped on the way, converged at every step.

A later attack: A chain of three depots that all lost their disks restored from two trains, in two orders, and never gave 404. With no sound replica left, one `accept-loss` ended the wait for all. Both scripts pass in their control modes.

## Cost

A new fleet needs the flag. A lone depot on a new or restored disk stays `restoring` until a sound train links, or `accept-loss`. One that lists an address at which nothing ever answers needs that taken out of its peers. It still cannot know of writes that only an absent train holds, if another train gives its word first.
