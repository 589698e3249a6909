# W10. `current` two depots below a stalled one

Status: mended

Scripts: `current-two-depots-below-a-stalled-one`

## How it showed

`current` two depots below a stalled one. `current-two-depots-below-a-stalled-one`
Holding the one witness is taken for holding the backlog. Trap: just dropping that filter lets one late depot mark a whole mesh.
The simulator missed W3 to W10 because it holds `current` only against what was announced. `simulator-takes-current-on-trust.patch` holds it against the truth.

## Cause

A depot that held a lag's one witness took itself to hold the backlog.

## Mend

A depot whose lag has lasted a second sends its fellows a map of what it is late for, every 2 s. One that lacks any of that passes the lag on, and one that holds it all does not.

## Test

`BacklogTest.holdingTheOneWriteThatAStalledDepotNames…` failed on the code before the mend. `oneStalledDepotDoesNotMarkTheTrainsOfAWholeMesh` tests the trap. The script passes.

## Attack

Only read, apart from the simulated chains and meshes told under W3 and W4.

A later attack: The random chains, rings, stars and meshes told under W3 showed no other false `current`, by delta or by snapshot. The script passes with `control`.

## Cost

That map, to each fellow, while a depot is behind. A depot of protocol version 2 or 3 neither sends nor takes it, so the bug remains at or below one.
