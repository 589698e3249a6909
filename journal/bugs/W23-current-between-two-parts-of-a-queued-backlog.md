# W23. A train says `current` between two parts of a backlog whose maps are queued

Status: mended

Scripts: none

Found by: the simulator's random fleets.

## How it showed

In random fleet 560006891 at 3e1448c, one of 20,000. A train, three links from a depot, said `current` for a moment without writes that that depot had shown 22 s before. Two earlier fleets had shown something like it, on a branch that is gone.

## Cause

A depot whose source's heartbeats are stuck behind a large message says so with a lag that names no write. But it said that only if it had no lag that does name one.
The depot behind it dropped the lag once it held what was named, which was only the source's backlog at the handshake.

## Mend

Both lags are told (`HeartbeatSender`).
A depot also dropped such a lag 2.5 s after its teller fell silent, when it stopped wanting that stream, and said `current` until the link ended (random fleet 167). The last heartbeat of a stream now stands until the next (`SharedLag`).

## Test

`BacklogTest.holdingAllThatALagNamesIsNotEnough…` failed on ten seeds of ten without the mend, and passes on twenty with it.
`aLagThatNamesNoWriteStandsWhileItsTellerIsSilent` failed on all three of its seeds without the second mend.

## Attack

A tester put the train one depot further on, and it said `current` for up to a second with a value that had been replaced 11 s before. The next depot passed on only the lag that named a write.
Each depot now passes on both. `BacklogTest.norIsItFurtherDownTheChain` failed on ten seeds of ten before that.

A second tester reran that script, and four rounds with six depots, five of them in a ring, and found nothing. The first had seen a `current` of an instant once more, 6 s after a reset, and could not repeat it in 12 rounds.

## Cost

A few bytes in such heartbeats.
