# N15. A depot says `current` without the writes of a replaced depot

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

A depot on an empty disk took 3 MB of writes while its link was down. When the link came back, its peer said `current` and answered 404 for them. A link that was reset every 3 s made that last much longer.

## Cause

The first map of a depot that was not level had the 4.5 s of grace that live writes have, however old its writes were, and anew on each link. The grace also ran from the end of the handshake, and not from the map's arrival.

## Mend

The grace is gone, so a depot's first map is always a backlog. A first mend kept it for a depot's first 10 s, and so still said `current` for 4.5 s without such writes.

The grace existed because a replaced depot's clients write from its start, and those few writes took every other replica out of `current`. So an empty depot now lets clients in only once each listed peer is linked or has failed an attempt, or after 5 s. Its first map is then empty. This comes from the unreleased work that ends at f4bca686.

## Test

`FirstMapTest.writesOfItsFirstSecondAreABacklogAtOnce`, and the simulator's audit, which no longer excuses a first map.
`ReplacementTest.anEmptyDepotTakesWritesBeforeItHasLinked` demanded the false `current`. Two cases take its place: nobody is disturbed by clients that write as soon as they are let in, and writes that were taken while cut off hold others up only while they cross.

## Cost

An empty depot starts to serve clients up to 5 s later. If it takes writes while it is cut off, its peers are `catching-up` until those have crossed. So are they for the first writes of an empty depot that runs an earlier release. No format changed.
