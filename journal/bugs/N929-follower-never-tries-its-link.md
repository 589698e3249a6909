# N929. A follower never tries its own fast link

Status: mended

Found by: a model tester, on real processes of df9984c0.

## How it showed

A train with a fast link faced five minutes behind a neighbour that fetched 40,000 writes of 1 kB at 100 kB/s.

## Cause

A follower timed its progress only while the fetcher said that it had a backlog, which counts in units of 100,000 writes of any size.

## Mend

It now also does so while its own depot's announcements are overdue. It still tries its link only if it faces over 90 s. `LargeWritesInAYardTest` fails without it.

The fetcher could have reported a long backlog by its estimated time. But that figure is also its rank, so each newcomer to a slow yard would have displaced it.

## What is left

An upload of a few large writes through a slow fetcher is still judged by their number.
