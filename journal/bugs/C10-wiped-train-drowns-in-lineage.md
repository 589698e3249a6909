# C10. In an old fleet, a replaced train that writes before it links never catches up

Status: open

Scripts: `wiped-train-drowns-in-lineage`, `replaced-train-never-links-to-an-old-fleet`

## How it showed

In an old fleet, a replaced train that writes before it links never catches up, and stalls its depot. `wiped-train-drowns-in-lineage` (also `flapping`), `replaced-train-never-links-to-an-old-fleet`
This is the brief's third failure. `Outbound.doubtfulHeads` asks for the whole lineage, and `Inbound.answer` queues it all at once, from the start each time. Ask for less, and put it under a window.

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
