# C16. A storm of handshakes feeds itself

Status: partly mended

Scripts: `handshake-storm-never-ends`

## How it showed

A storm of handshakes feeds itself. `handshake-storm-never-ends`. With 700 trains, clients wait 5 to 12 s, and 2,340 never settle. Admit a few at a time. Trap: those that wait must hear something within 10 s.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Callers' maps are answered one at a time, each behind all that the loop has to do by then (`HandshakeQueue`). No released peer takes any message while it waits, so one that has waited for seven seconds is closed, and dials again.
A depot no longer visits all its links for each train's heartbeat, and handshakes share what has been worked out about its own map.

## Test

`HandshakeStormTest` fails at 0b2edc2. `handshake-storm-never-ends` **still failed** on its limit of 60 s, and was only ever run on a crowded machine. At 0b2edc2 the storm never ended.
With a load of about 50 on 32 cores, and before the sharing, all 2,340 trains were level after 80 s, no link ended, and clients waited 0.9 s at most.
With a load of 168, and the sharing, that took 69 s, but 266 links ended and a client waited 11.9 s. Whether the load or the depot's heap caused that is not known. At a18a1d8, on a far quieter machine, it passed: all were level after 48 s. That is one run, so it stays open.

## Attack

Only read. A caller that sends another frame straight after its map is answered without waiting its turn, which no honest one does. Nothing else found.

## Cost

In a storm, some trains dial more than once.
