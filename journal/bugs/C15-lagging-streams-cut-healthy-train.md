# C15. Lagging live streams cut every link

Status: open

Scripts: `lagging-streams-cut-healthy-train`

## How it showed

Lagging live streams cut every link. `lagging-streams-cut-healthy-train`. Each frame is copied into *direct* memory for each socket, which no share of the heap sees.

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
