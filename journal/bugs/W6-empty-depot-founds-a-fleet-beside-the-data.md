# W6. An empty depot founds a new fleet while it is being sent the old one's data

Status: open

Scripts: `empty-depot-founds-a-fleet-beside-the-data`

## How it showed

An empty depot founds a new fleet while it is being sent the old one's data. `empty-depot-founds-a-fleet-beside-the-data`
`radiusAmong` tests a peer's state, and not whether it has data. Rule 3. Trap: a new fleet that already takes writes must still be founded.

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
