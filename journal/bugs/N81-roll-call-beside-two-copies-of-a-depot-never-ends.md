# N81. A roll call beside two copies of a depot never ends

Status: mended

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

A depot stayed `restoring` for ever, and waited for a train that was linked to another copy of a depot. It took a depot of the previous release between them. Plain seed 839532930109 and `--damage` 440040241302 show it on d8a37b6d.

## Cause

The previous release passes on no roll call, so a caller counts the members beyond it as having answered once live reports show them as linked. A report names only the run of a depot that linked last. So the other copy's report was live nowhere, and its trains seemed to be gone.

## Mend

A copy that has been left out of a peer's report for 12 s links again, if it has other links, the fleet has a depot of the previous release, and another depot is restoring (`HiddenCopy`).

The unreleased work guessed from a report's age that its run was still live. That was not taken, because a wrong guess would answer a roll call for a train that has gone.

## Test

`ClonedDepotTest`.

## Cost

In such a fleet a link is reset about every 12 s while a depot is restoring. Other fleets see no change.
