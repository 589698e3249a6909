# N841: a depot can say `current` for a round trip before a relayed target reaches it

Status: open. It is known from the design, and no script shows it.

## What happens

The fleet has ten depots or more. Depot A is catching up, and has no working link to depot C. Depot B waits for writes that C announced, and has a link without a stream to A. B holds that target back until A says that it is `current`, or sends it only every 4 s if they are in different trees. So A, and its trains, can say `current` for about one round trip while they lack those writes.

It needs a tree that has stalled, since the tree's own links still pass on every target, or a target that is under 4 s old in another tree.

## Why it is so

Without that pause, [sixty depots did not recover from an overload](../depots-in-trouble.md#recovery), because each sent every growth of its targets to every other.

## What would mend it

B could say in its status that it is holding targets back. A would then ask for them once it has nothing else to wait for, and become `current` only after the answer.
