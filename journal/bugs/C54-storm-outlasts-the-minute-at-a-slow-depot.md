# C54. A storm's uploads outlast the minute at a depot that is short of cores

Status: open

Found by: the testers who checked the record against each promise.

Scripts: `storm-outlasts-the-minute-at-a-slow-depot`

## How it showed

In `check-history --with storm`, some of 175 trains had not finished uploading 4 MB each a minute after healing: 36 with seed 8110, 15 with 9106 and 7 with 9251, on a machine whose 32 cores were overloaded. Seed 9122 passed at a load of 30.
Each time the depot lived, nothing was lost, and the fleet converged. With no faults, 700 such trains took 76 to 99 s on a crowded machine ([C1](C1-upload-storm-kills-depot.md)).

## Cause

In 9251 the depot took a steady 14 MB a second to the end, with no stall, so it seems to be only the cores that it got. With one core and no other peers, 350 trains finished within the minute, and 262 of 700 did. The storm has not been timed on a quiet machine.

## Mend

None. It would be work on speed, which this round leaves out.

## Test

The script, which is expected to fail. It gives the depot one core, so that it does not depend on other load.

## Attack

There is no mend to attack.

## Cost

None.
