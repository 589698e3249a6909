# N255. An answer to a roll call waits for the writes of its sender's clone

Status: mended

Found by: the unreleased work that ends at f4bca686.

## How it showed

Only a unit test has shown it on this code. A roll call stayed open although the replica held all that the answering member had.

## Cause

`RollCalls.offer` keeps four waiting offers for each name, and folded any further one into the latest, as if that map covered the earlier one. Two clones share a name and have different maps.

## Mend

Offers are folded within one run of the peer.

## Test

`RollCallsTest.anAnswerDoesNotWaitForTheWritesOfItsSendersClone`.

## Cost

A name may have eight waiting offers in place of four. The limit on all offers together is unchanged.
