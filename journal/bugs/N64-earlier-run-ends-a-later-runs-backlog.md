# N64. An earlier run of a depot can end a later run's backlog

Status: open

Found by: the model that mended [N12](N12-train-of-a-new-depot-forgets-its-backlog.md). The case comes from the unreleased work that ends at f4bca686.

## How it shows

A depot restarts while a train is away. It is then cut off from the other depots, and starts again on an old disk with its clock behind. The train gets a part of its backlog, moves to another depot, and says `current`.
By reading, a plain second restart does the same if the train's link breaks within one round trip of its handshake, before the depot has dated its map. Neither has been shown on real processes.

## Cause

Runs are ordered by the dates of their roster entries. The train hears of the run in between only afterwards, and that run has a later date than the target.

## What was tried

A target is dated no earlier than the editions known as its link came up, and does not lapse while a linked depot hears its run. That covers the cases in which somebody can order the two runs.
The unreleased work orders runs by their ages on steady clocks, with a new kind of message, which d8a37b6d would reject. It was not carried over.

## Test

`LastingTargetsTest.anEarlierRunThatTheTrainNeverHeardOf…` is expected to fail.
