# N840. Sixty depots stay overloaded after the overload has ended

Status: mended

Found by: `simulate load --slowness=8 --seconds=64 --faults=slow:all:4:34:8`. It was not seen on real machines.

## How it showed

All depots were overloaded for 30 s. Thirty seconds later every loop was still full, and no depot was `current`. Silences had split the tree, and each depot was relaying about 500 targets a second.

## Fix

A depot that is behind reports no silences on links without a stream, and is sent few targets on them. [The journal](../depots-in-trouble.md#recovery) has the figures. `FarLinksTest.aFarLinkPassesOnNoTargetToAPeerThatIsBehindAnyway` guards the rule for far links. No test guards the rules for links between trees.
