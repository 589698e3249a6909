# W17. A depot that once hears its own name at a peer's address never dials it again

Status: open

Scripts: `depot-that-met-its-clone-never-dials-again`

## How it showed

A depot that once hears its own name at a peer's address never dials it again, and is then `current` while cut off. `depot-that-met-its-clone-never-dials-again`
`Dialler.isSelf` goes by the name, and never expires. Trap: depots that share one list of peers, themselves included, must still found a fleet.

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
