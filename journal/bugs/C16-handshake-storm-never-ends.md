# C16. A storm of handshakes feeds itself

Status: mended

Scripts: `handshake-storm-never-ends`

## How it showed

At 0b2edc2, with 700 trains dialling at once, clients waited 5 to 12 s, and 2,340 never settled. After the first mend the storm ended, but on a crowded machine 266 links once ended and a client waited 11.9 s.

## Cause

Each handshake compares two maps of the whole fleet on the protocol's one thread, and nothing limited how many waited for it. Heartbeats queued behind them until their links counted as silent, and those dialled again too.

The first mend gave turns only to the callers' maps. A profile showed that to be a thirtieth of the work. The rest comes with the caller's answer and its first request, and those came in a burst whenever the trains had stalled.
That was seen again, as a wait of 5.9 s.

## Mend

Both ends of a handshake take turns, each behind all that the loop has to do by then, and those that have begun go first (`HandshakeQueue`). No released peer takes any message while it waits, so one that has waited for seven seconds is closed, and dials again.
While a train's answer waits, the depot does not say `current`. The simulator caught a first version that did.
A depot no longer visits all its links for each train's heartbeat, handshakes share what has been worked out about its own map, and a verdict takes the lineage's lock once, and not several times for each writer.

## Test

`HandshakeStormTest` has a case for each end, and one for the state. The first fails at 0b2edc2, and the last with the first version. The second fails if answers take no turn. The script passed twice of twice on five cores of a machine with a load of 70 to 90: all 2,340 trains were level after 49 and 54 s,
no link ended, and a client waited 0.5 s at most. Those times are the depot's one thread at work, so a slower core would pass 60 s. The railway's own storm is of 700.

## Attack

Only read, and only the first mend. A caller that sends another frame straight after its map is answered without waiting its turn, which no honest one does. Nothing else found.

A later attack: 1,200 trains with maps of 2,400 writers had their links reset every 6 s, so that the storm never ended. A connected train was never cut, a client waited 1.2 s at most, and a returning train's write arrived in about 5 s each time. The storm of 2,340 was not run.

## Cost

In a storm, some trains dial more than once.
