# N25. Short stays never deliver a cut-off depot's writes

Status: mended

Scripts: none

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

With TLS, a train whose links all last under 3 seconds delivers neither a dead depot's write that it carries nor its own later writes.

What it takes: TLS; stays of under 3 s.

## Cause

`ShownMaps` starts its wait again on each link.

## Mend

When a link ends, `AbsentTrainsMaps` keeps the train's signed maps whose writes have yet to arrive, with the time that each has waited. The next link judges them again against the sources that are then in reach, so a thief gains nothing by hanging up. Keeping the maps themselves, and not only their times, also lets the next link accept a parcel or a snapshot without first refusing it and asking for them.

## Test

`CarriedWritesTest.staysOfTwoSecondsDeliverADeadDepotsWrite`.

## Cost

Up to 4 MB of heap.
