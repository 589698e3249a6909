# C31. A train that lists only a neighbour never converges

Status: open

Scripts: `train-behind-its-neighbours-cutoff-never-converges`

## How it showed

A train that lists only a neighbour never converges once it is below that neighbour's cutoff. `train-behind-its-neighbours-cutoff-never-converges`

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
