# N417. A restarted, reverted train undoes an absent train's delete

Status: mended

Scripts: none

Found by: a model that tried to break [L17](L17-reverted-machine-reuses-tags.md)'s fix, on real processes.

## How it showed

A reverted train listed a neighbour that was never in reach, and restarted before it linked. It copied its first set of writes from the depot's records, which undid an absent train's delete on every replica. `dee485f8` got this right.

## Cause

The first set is copied if the second may have spread. After a restart every tick counts as sent, so that was always so.

## Mend

It is copied only if this run has sent the second set.

## Test

`OldForksTest.aRestartedWriterThatOnlyListsANeighbour…` fails without the mend.

## Cost

If a neighbour did take the second set before the restart, it goes on lacking the first, as it did in `dee485f8`. The scrub reports that.
