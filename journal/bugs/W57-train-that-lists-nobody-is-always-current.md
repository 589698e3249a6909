# W57. A train that is started without its peers is `current` for ever

Status: mended

Found by: the tester of the core.

## How it showed

A train of a fleet was started without its `peer` lines. It was `current` at once, passed `wait_for=current`, and gave 404 for the depot's later writes (B11).

## Cause

A replica that lists no peer was taken to be the whole fleet, unless it remembered fellows. Only a depot has those.

## Mend

A train is not alone if its membership names any depot, as that of every release does once it has joined, or if it holds another writer's writes. It is then `offline` without one.

This departs from the letter of the owner's table of states, in which only a replica with peers configured can be `offline`. It follows the later rule that a train is never more hopeful than its depot. A train whose folder shows no sign of a fleet is `current`, as the table says.

## Test

`OfflineTest.aTrainThatHasHadADepot…` failed on every seed without the mend, and the case after it is for the opposite fault. The tester's script passes.

## Attack

A tester did the same to a train that had only ever had neighbours, whose membership names no depot. Hence the second sign. `soIsOneThatHasHadOnlyNeighbours` failed on every seed before, and that script passes. Such a train that has yet to receive any write cannot be told from one that was always alone.

Folders of 0.1.0 and 0b2edc2 were `offline`. One that was wiped, copied or had no `memo` was `restoring`.

## Cost

`wait_for=current` times out on such a train, also on a copy of its folder that is opened only for reading.
