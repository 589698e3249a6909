# N362. A thief answers a roll call for another train

Status: partly mended

Found by: a model that listed the known issues. It has been reproduced in the simulator, and not on real processes.

## How it showed

A depot on a new disk waited for an absent train. A stolen train sent an answer in that train's name, and the wait ended.

## Cause

Trains pass on their neighbours' roster entries and answers, and neither is signed. `TrainsNews` refuses only what a train says of depots.

## What a fix needs

Signatures have not been built. Signing the answer alone would not do, because the carrier also chooses the map that the caller must hold first. The signature must cover the answering member's own map. Entries need signatures too, or the thief could list the train under a disk that is never asked.

## A failed attempt

In [this patch](../attempts/N362-own-answers-only.patch), a replica takes from a train only that train's own answers. The first test below then passes, and so does `RollCallTest`. But the thief ends the same wait with a forged roster entry, which the second test shows with and without the patch. Entries cannot be refused in the same way, since a train that reaches no depot can announce its own roll call only through its neighbours. By reading, the patch would also keep from a coach the answers that its engine passes on. It protects nobody by itself, and was not merged.

## Test

`StolenTrainTest.aThiefCannotAnswerARollCallForAnotherTrain` and `norCanItListThatTrainUnderADiskThatIsNeverAsked` are expected to fail.

## Since 0.5.0

[A depot now believes a train only about itself](../believing-trains.md), and both tests pass. A thief can still answer for a train that lists no depot, and to a neighbour.
