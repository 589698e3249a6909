# N362. A thief answers a roll call for another train

Status: open

Found by: a model that listed the known issues. It has been reproduced in the simulator, and not on real processes.

## How it showed

A depot on a new disk waited for an absent train. A stolen train sent an answer in that train's name, and the wait ended.

## Cause

Trains pass on their neighbours' roster entries and answers, and neither is signed. `TrainsNews` refuses only what a train says of depots.

## What a fix needs

No fix has been built. Signing the answer alone would not do, because the carrier also chooses the map that the caller must hold first. The signature must cover the answering member's own map. Entries need signatures too, or the thief could list the train under a disk that is never asked.

## Test

`StolenTrainTest.aThiefCannotAnswerARollCallForAnotherTrain` is expected to fail.
