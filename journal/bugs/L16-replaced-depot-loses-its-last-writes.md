# L16. "Replacing a depot", done word for word, loses its last writes

Status: open

Scripts: `replaced-depot-loses-its-last-writes`

## How it showed

"Replacing a depot", done word for word, loses its last writes, in 10 of 18 tries, with no fault at all. `replaced-depot-loses-its-last-writes`
Its own clients write after `--until-synced` has passed, and `Replica.stop` drops the links at once, so rule 6 does not mend it. On a clean stop, close HTTP, hand the last writes over, and say what is left.
"Replicas that differ" and "Going back" have the same gap. Trap: a train in a tunnel must still stop promptly.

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
