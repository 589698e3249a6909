# N841. A depot can say `current` for a round trip before a relayed target reaches it

Status: mended

Found by: the author of the pause, from its design. No release had the bug.

## How it showed

The fleet has ten depots or more. Depot A is catching up, and has no link to depot C. Depot B waits for writes that C announced, and has a link without a stream to A. B held that target back until A said that it was `current`, or sent it only every 4 s if they were in different trees. So A, and its trains, could say `current` for about one round trip while they lacked those writes.

It needs a tree that has stalled, since the tree's own links pass on every target, or a target that is under 4 s old in another tree. B must also have lost its link to C, or A would share B's lag.

The script showed a second case, which lasts longer. If B got the writes while it held the target back, it never sent that target. A was then `current` without them until a map of B's fell due.

## Cause

Without that pause, [sixty depots did not recover from an overload](../depots-in-trouble.md#recovery), because each sent every growth of its targets to every other.

## Fix

B says once that it holds targets back, and A is not `current` until it has asked for them and had them. [The journal](../held-targets.md) has the design, its cost and its limits. Both cases in `HeldTargetsTest` fail without the fix.
