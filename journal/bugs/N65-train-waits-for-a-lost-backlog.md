# N65. A train waits for a lost backlog if its holder's clock has gone back

Status: mended

Found by: a random simulation, `--revocations 256150343` shortly before fb591eae. The unreleased work that ends at f4bca686 had a case like it.

## How it shows

A depot loses its disk, and returns with its clock behind. A train that lacked some of the lost writes, and is now at another depot, stays `catching-up`. It ends when the train links with the holder, or with `accept-loss` on the train.

## Cause

Only the train knows the date of its target. Depots do not believe a train's news of depots, so the holder never makes a later edition. In the seed, the new run ended 12 s below the date of the lost one.

## Mend

The mend of [N64](N64-earlier-run-ends-a-later-runs-backlog.md) covers it. The train's depot says that the run has ended, whatever its date. No train has to be believed about a depot's entry.

## Test

`LastingTargetsTest.aLostBacklogEndsThoughOnlyTheTrainKnowsItsDate…`.

## Cost

That of N64.
