# C36. A half-upgraded star of depots can stay `restoring`, though a train is sound

Status: open

Scripts: `mixed-star-stays-restoring`

## How it showed

In 2 of 4,000 fresh random fleets at a18a1d8 (770000916 and 770002111; the other 3,998 from 770000000 on were clean). A minute after healing all replicas held the same writes, but all five depots said `restoring`,
and waited for a sound replica. One train was not restoring. Their status named `accept-loss` as the way out.

## Cause

Not found yet. In both fleets the hub speaks protocol version 2, and the sound train's depot is of an earlier release too. It came with the mends of W5 and W6.

## Mend

Not tried yet.

## Test

Its script, which replays those seeds.

## Attack

None yet.

## Cost

None yet.
