# L12. A depot refuses a train's only copies for six hours

Status: open

Scripts: `depot-refuses-a-trains-only-copies`

## How it showed

A depot refuses a train's only copies for six hours, and all its later writes with them, while the train says `current`. `depot-refuses-a-trains-only-copies`
One absent depot of 60, or one mistyped `--peer`, is enough (`SnapshotAcceptance.awaitsAFellow`). Rule 7.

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
