# N540. `accept-loss` gives up writes that are on their way to another depot

Status: mended

Found by: a model that traced `--damage` seed 985861833989 on a5873f37. It was not shown on real processes.

## How it showed

A depot accepted a real loss, and also gave up 44 writes that a train was offering to another depot. They were not lost for good: with the audit of the shown map taken out, the seed converges. But the depot could answer without them until they arrived.

## Cause

The command waited only for what its own linked peers held.

## Mend

The command sends `Gather` over all links. Each replica passes it on, logs what its peers answer with, and then answers with its own map (`Gatherings`). It stops waiting for a peer that delivers nothing for 20 s. Those writes are still taken if they come later.

## Test

`LossBeyondTheLinksTest` has the case. The seed passes with this change applied to a5873f37.

## Cost

There are two new messages, and a flag in `Standing` that says who understands them. An earlier build does not pass the request on. The command takes as long as the deliveries in reach do.
