# W12. A live query goes silent for four times as long as any pause or wait

Status: open

Scripts: `live-query-sleeps-after-a-pause`

## How it showed

A live query goes silent for four times as long as any pause or wait, on a replica that says `current`. `live-query-sleeps-after-a-pause`. `LiveQuery.follow` should count only work, and cap its rest.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
