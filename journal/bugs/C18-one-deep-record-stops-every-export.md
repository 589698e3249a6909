# C18. One deep value of 2 KB breaks `export`, `scan` and `get` at every replica

Status: open

Scripts: `one-deep-record-stops-every-export`, `deep-value-breaks-export`

## How it showed

One deep value of 2 KB breaks `export`, `scan` and `get` at every replica, and the Java feed skips it. `one-deep-record-stops-every-export`, `deep-value-breaks-export`
`client.Json` lifts only Jackson's read limits, and `ChangeFeed` moves its cursor before it decodes. 1,024 colliding field names did the same, once.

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
