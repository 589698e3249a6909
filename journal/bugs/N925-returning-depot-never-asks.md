# N925. A returning depot refuses snapshots for the sake of a depot that it never asks

Status: mended

Found by: a model tester, on real processes of df9984c0.

## How it showed

Among ten depots, one returned after the retention. Only a distant depot's log covered its gap. It and its trains fetched nothing until that log was cut.

## Cause

`SnapshotAcceptance` refused every snapshot while a linked depot could give a delta, and counted a depot as failed only once it had been asked. `DepotTree` never grafted a slow depot of its own tree. Neither knew of the other.

## Mend

A refusal now makes the request. If none of the depots for whose sake it refuses is streaming, the tree grafts the quickest at once, whatever its slowness or turn. That is one stream at a time. The script's depot catches up in 3 s.

These are all the waits of `SnapshotAcceptance`:

| it waits for | the request | the bound |
|---|---|---|
| a depot's backlog | the graft | 30 s of silence from that depot, or 10 s in which it cannot be asked |
| writes that may be on their way | the tree's streams | 5 s, over all links ([N927](N927-no-snapshot-on-short-links.md)) |
| depots that may be about to dial | the dialler | 2 s a link, and eight refusals in all |
| a depot's queued announcements, before a train's snapshot ([N1001](N1001-sound-train-is-called-stranded.md)) | its stream | while its bytes arrive |
| every depot to be in reach, before a train's snapshot | the dialler | an operator's `accept-loss` or retirement, since a train's word is not enough |

A dialler's first map cannot say that its peer needs a snapshot. Between depots it is now corrected at once, as between neighbours, so that no depot is grafted in vain. That costs one map a link, only for a depot that is below the cutoff.

`PutOffSnapshotTest` fails without the mend.

## What is left

No test reaches the bound of 10 s. We did not go through the waits outside this class, apart from those of [N923](N923-no-widening-while-a-depot-is-down.md), [N928](N928-full-depot-starves-a-third-train.md) and [N929](N929-follower-never-tries-its-link.md).
