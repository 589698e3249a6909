# W12. A live query goes silent for four times as long as any pause or wait

Status: mended

Scripts: `live-query-sleeps-after-a-pause`

## How it showed

A live query goes silent for four times as long as any pause or wait, on a replica that says `current`. `live-query-sleeps-after-a-pause`. `LiveQuery.follow` should count only work, and cap its rest.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

The rest after a run is at most a second, so a wait or a pause adds no more than that. Work and waiting are not told apart: with this cap that would gain nothing.

## Test

`LiveQueryTest`. The script passes: the write showed after 1.5 s.
Without the cap the test fails.

## Attack

The script was run again, and the write showed after 1.5 s. Otherwise only read. `LiveQueryTest` tests the formula of the rest, and not a running query.

A later attack: A live query over 150,000 records showed a write within 1.6 s after pauses of 15 s, a new index and a snapshot. Nothing was found. The script passes with `control`.

## Cost

A live query that takes over a quarter of a second runs more often on a busy replica.
