# Linking only with release 0.4.0

## The problem

Five known issues of 0.4.0 lost writes or gave wrong answers only beside an older build, or in a fleet below feature level 2: S1 and W46, N480, N64, N2 and N624. Each earlier fix had added a defence for the mixed fleet, and each defence had left a narrower case.

## The options

| option | outcome |
|---|---|
| Keep fixing them one at a time. | Two rounds had done that. A writer that has crashed cannot tell a forged claim from a rollback, so S1 could not be closed. |
| Drop link version 6. | It is not enough. The builds d8a37b6d and dee485f8 speak version 7. |
| Demand feature level 2. | It is not enough either. The build 7becd0a9 supports that level. |
| Raise the level at the first upgrade. | One early upgrade would cut off every depot whose certificate states no role. |
| Demand both a flag that only 0.4.0 sets and level 2, and never raise a lower level. | We chose this. |

## Where the check sits

The peer shows the flag and its level only after the handshake. Our first `PreviousReleaseGate` held back the handshake's last message on every link of version 7, so that no session existed until the peer had spoken. That failed 12 of 250 random fleets: for that moment a replica had been told of writes that it lacked, and still said `current`.

Holding back is needless there. Release 0.4.0 sends its flag and its level before its first request, and can send a write only a round trip later, so the gate refuses as soon as either arrives. Only a replica that has saved a lower level still holds the link back, so that it stays `offline` and counts nothing as confirmed.

The plain rule, that one end must have saved level 2, deadlocks a fleet that is founded by both releases. The founder needs its links before it can have a level. So two ends that have heard of no level may link, and a later word of a lower level ends that link.

One review, `LevelReview`, now gives a new fleet its first level and raises every later one. It skips level 2 only where a lower level is saved.

## What went

`sync/previous`, ten messages, `HiddenCopy`, `SparingReview`, `SpareClocks`, `ClosedClocks`, `ForgedClaims`, and the steps by which a train began to demand signatures. The tests of behaviour that only those gave went too. The simulator's audits lost their excuses for members of the previous release, and its mixed fleets now also reclaim tombstones and have neighbours on both versions.

## The check

`upgrade.rig` against the real 7f750409 held every promise in one run of 260 s, with three depots, six trains and 3,000 writes a second asked. That fleet was at level 2. A fleet below it was tried only in the simulator.

## What is left

Release 0.4.0 still links with older builds, so the guarantee is complete only when it has gone. The simulator plays version 7 with this build's code, so only `upgrade.rig` and the recorded links meet the real 0.4.0.
