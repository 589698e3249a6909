# N440. Nobody answers for a distant depot that a train asks

Status: mended

Found by: a model that read two failing random simulations.

Scripts: none

## How it showed

In `--damage` seeds 578068508091 and 359703632290 on d3559f2c, a train stayed `restoring` although every depot was in reach.

## Cause

No roster crosses a depot that speaks version 6, so a depot beside it answers roll calls for the members beyond it. It answered only for those that the call asks according to its own roster. A train that had come from the other side knew the real entry of a depot there, and asked it. The answering depot had only a stand-in for that entry, and does not believe a train's news of depots.

The first guess was the mend of [N414](N414-wiped-train-does-not-ask-a-neighbour-that-lists-it.md), which had landed minutes before. The trains' status also misled, because it named the contacts of the unanswered depot, whose own call seemed to be open.

## Mend

The depot answers for every depot that is in reach, whether or not it thinks that the call asks it.

## Test

`RollCallAmidFaultsTest.andForOneThatTheCallerHasNeverMet` fails without the mend. Both seeds pass on d3559f2c with it.

## Cost

Up to one more answer for each depot and open call, while a depot speaks version 6.
