# N64. An earlier run of a depot can end a later run's backlog

Status: mended

Found by: the model that mended [N12](N12-train-of-a-new-depot-forgets-its-backlog.md). The case comes from the unreleased work that ends at f4bca686.

## How it shows

A depot restarts while a train is away. It is then cut off from the other depots, and starts again on an old disk with its clock behind. The train gets a part of its backlog, moves to another depot, and says `current`.
By reading, a plain second restart does the same if the train's link breaks within one round trip of its handshake, before the depot has dated its map. Neither has been shown on real processes.

## Cause

Runs are ordered by the dates of their roster entries. The train hears of the run in between only afterwards, and that run has a later date than the target.

## Mend

Dates no longer order runs. A depot's runs do not overlap, so another run that was alive after a target was given is a later one. `DepotRuns` decides that on each depot, with steady clocks.
A heartbeat that left the other run after that moment is proof. Otherwise the fleet's reports must show the other run in reach for 15 s, because a dead run seems alive until its silence is reported.
A train names the runs that it waits for in its `Standing`, and its depot answers with those that have ended, after its own map and targets.
Each run also has a target of its own now, since a relayed target of the run in between used to take the later one's place.

An earlier attempt dated a target no earlier than the editions known as its link came up. That covers only the cases in which somebody can order the two runs.
The unreleased work passes ages on in a new kind of message, which d8a37b6d would reject. A challenge through the roster was considered too, but its edition would end live targets on earlier releases.
The first build forgot to turn a received age into a local time, which three existing tests caught.

## Test

`LastingTargetsTest.anEarlierRunThatTheTrainNeverHeardOf…` and the two cases after it.

## Cost

A wait for writes that a depot has really lost now ends only while its new run is in reach. That takes 15 s longer at a depot that has no link to it.
`Standing` has three more numbered fields, and `Unmet` has one. Retirements and `accept-loss` still end the targets that are dated before them.

## At a depot of an earlier build

Builds d8a37b6d and dee485f8 do not tell a train which runs have ended, so at first a train at such a depot still went by dates, and had the bug. Such a depot sends the same messages whether the other run came earlier or later, so the train must either risk a wrong answer or wait. It now waits.
`LastingTargetsTest.evenAtADepotOfAnEarlierBuild` failed without that. It strips the newer fields from a depot's messages, and the case was not run on those builds themselves.

If the backlog is really lost, the train stays `catching-up` until it links with the holder or with an upgraded depot, or an operator retires the holder or runs `accept-loss` on the train. `atADepotOfAnEarlierBuild…` and the case after it show the first two.

## What is left

Build d8a37b6d relays a target without its run. That target can be ordered only by its date, so it can take the place of a later run's target, or end too soon. `evenIfAnEarlierBuildRelaysItWithoutItsRun` is expected to fail.
Ignoring those dates too was not tried. No depot can say that an unnamed run has ended, so the wait for a lost backlog would outlast the upgrade.

## Since 0.5.0

What was left needed a depot of d8a37b6d or dee485f8, and [this release does not link with those builds](../older-builds.md).
