# N706. A train's heap grows with every tunnel

Status: mended

Found by: a model that tested 7f750409, on real processes.

## How it showed

A train's heap grew with each link that it lost, and never shrank.

## Cause

Two things kept closed links, each with several maps of the whole fleet. `UnloggedBytes` listed every peer that had sent a backlog, and pruned that list only when it gave credit, which a train seldom does. And each listing in the roster kept the link that had brought it, so as not to send it back there.

## Mend

`UnloggedBytes` forgets a link when it ends. The roster keeps an empty token in place of the link.

## Test

`ClosedLinksTest`, which fails without either half.
