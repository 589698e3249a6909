# W2. One bad block empties a train in a tunnel

Status: open

Scripts: `one-bad-block-empties-a-train-in-a-tunnel`

## How it showed

One bad block empties a train in a tunnel. `one-bad-block-empties-a-train-in-a-tunnel`
All its other records give 503, the port closes for up to 3 s, and a record that the crew then deletes comes back. `HttpApi.diskProblem` condemns the store with no peer to refill it.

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
