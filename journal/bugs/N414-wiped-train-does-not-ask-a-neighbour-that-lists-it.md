# N414. A wiped train does not ask a neighbour that lists it

Status: mended

Scripts: none

Found by: a model that tested bdba4b5a, on real processes.

## How it showed

One train listed another as its neighbour. They met at a depot, parted for some seconds, and met again in a tunnel, where the listed train wrote. It then lost its disk, and at the depot said `current` and 404 for that write. A train that lists no depot did the same on the word of a stale neighbour.

## Cause

The listed train had dropped the contact when they parted. The other's entry still named it, but only a depot's roll call heeded that.

## Mend

Every roll call asks the members whose entries name the caller. Two trains that find each other only by `--neighbour auto` both drop the contact, which remains part of [W24](W24-replaced-depot-takes-the-word-of-an-offline-fellow.md).

## Test

`RollCallTest.butOneThatListsTheWipedTrainIsAsked…` fails without the mend, and both of the finder's scripts pass. The case before it had demanded the bug: it required `current` in a state that the depot cannot tell from this one. Its neighbour now stops listing the train before it leaves.

## Cost

A wiped train also waits for an absent neighbour that lists it. A neighbour of an earlier build answers only once the two have linked.
