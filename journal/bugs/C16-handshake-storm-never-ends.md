# C16. A storm of handshakes feeds itself

Status: partly mended

Scripts: `handshake-storm-never-ends`

## How it showed

A storm of handshakes feeds itself. `handshake-storm-never-ends`. With 700 trains, clients wait 5 to 12 s, and 2,340 never settle. Admit a few at a time. Trap: those that wait must hear something within 10 s.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Callers' maps are answered one at a time, each behind all that the loop has to do by then (`HandshakeQueue`). No released peer takes any message while it waits, so one that has waited for seven seconds is closed, and dials again.

## Test

`HandshakeStormTest` fails at 0b2edc2. In `handshake-storm-never-ends` no link ends any more and clients wait 2.6 s at most, but on a crowded machine only 1,766 of the 2,340 trains were level after 100 s.

## Attack

None yet.

## Cost

In a storm, some trains dial more than once.
