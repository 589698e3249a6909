# N96. An answer for a depot beyond the previous release names a dead disk

Status: mended

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

In `--damage` seed 598808481138 on 6b4d3448, a train stayed `restoring`, and waited for a depot that was in reach.

## Cause

No roster crosses a depot of the previous release. The depot that answered for those beyond it named the last disk that it knew of. The train had met a later disk, and waited for that one.

## Mend

Such an answer goes by the member's name, which d8a37b6d already understands.

## Test

`RollCallAmidFaultsTest.aDepotAnswersForOneBeyondThePreviousRelease…`.

## Cost

None.
