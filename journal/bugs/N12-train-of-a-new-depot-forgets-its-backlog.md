# N12. A train that was linked while its depot finished restoring forgets its backlog

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

A train got 20 of a depot's 2,000 writes, moved to a depot that had none of them, and said `current`. The same mistake failed many random simulations.

## Cause

A target was dated by the edition of its holder's roster entry, and any later edition ended it, as if the holder had restarted and might have lost writes. A depot makes editions for many other reasons.
The depot that finished restoring sent its new edition without its new `Standing`. So the train dated every later target too early, and dropped it when the link ended.

## Mend

A target names the run of its holder, and saves and relays that. It lapses only for a later edition from another run, a retirement or a revocation. `accept-loss` makes an edition that belongs to no run.
So does a depot that proves to lack writes of its present run, since a machine that was reverted with its memory keeps that run.
`Standing` now goes ahead of every batch of the roster. A target is never dated before the editions that were known as its link came up, which matters for a depot on an old disk whose clock is behind.

The audit had a fault of its own. It demanded a third depot's backlog even after that depot had been wiped. It now leaves out just the writes that the holder has lost.

## Test

These cases of `LastingTargetsTest` failed on every seed without the mend: `aTrainThatWasLinkedWhileItsDepotFinishedRestoring…`, `aBacklogOutlivesALinkThatBreaksBeforeItsHolderHasDatedIt` and `anEarlierRunDoesNotEnd…`.
Three later cases each fail if their part of the mend is taken out: `aDepotThatStillHearsTheDeadRun…`, `aNewLinkBringsALag…` and `aDepotThatIsRevertedWithItsMemory…`.
The first form of the first case passed on the old code, because its train was new, and its own roster entry made the depot send `Standing` after all.

## What failed

At first every depot that proved to be old gave up its run. A random simulation showed that this ended a fresh target of a depot on an old disk.

A depot's first heartbeat leaves out a lag whose holder has yet to date it. Sending that lag at once took healthy depots out of `current` in `ReplacementTest`, since the sender did not yet know whom they hear themselves. The first roster now waits for the next heartbeat instead.

## Cost

`Target` has one more numbered field, on the link and in the metadata, and `Standing` has two. A target that d8a37b6d saved or relayed has no run, and lapses by the old rule.
`accept-loss` on a depot of d8a37b6d does not end the waits of upgraded replicas, so during an upgrade it must be run on an upgraded depot. [N64](N64-earlier-run-ends-a-later-runs-backlog.md) has the cases in which two runs are still put in the wrong order.
