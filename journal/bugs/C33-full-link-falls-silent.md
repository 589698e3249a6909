# C33. Healthy links fall silent on a full link with a short queue

Status: open

Scripts: `full-link-falls-silent`

## How it showed

Healthy links fall silent on a full link with a short queue. `full-link-falls-silent`. It costs only time.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried. It still shows with the other mends of the depot's link: 90 of 120 links fell silent. The way on is to let only some lagging live streams have a message under way at a time.
A fixed number would make a healthy train wait behind weak ones, which is C3 again, so it needs turns that end by time, and a memory of which links are slow.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
