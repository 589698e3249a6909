# C16. A storm of handshakes feeds itself

Status: open

Scripts: `handshake-storm-never-ends`

## How it showed

A storm of handshakes feeds itself. `handshake-storm-never-ends`. With 700 trains, clients wait 5 to 12 s, and 2,340 never settle. Admit a few at a time. Trap: those that wait must hear something within 10 s.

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
