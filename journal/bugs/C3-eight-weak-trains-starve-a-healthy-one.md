# C3. Eight weak trains starve a healthy one at an idle depot

Status: open

Scripts: `eight-weak-trains-starve-a-healthy-one`, `weak-trains-take-every-slot`

## How it showed

Eight weak trains starve a healthy one at an idle depot. `eight-weak-trains-starve-a-healthy-one`, `weak-trains-take-every-slot`
It got 4 KB in 90 s. `LinkMeter.room` takes four lagging streams for a full link. Give every waiting train a trial turn within some seconds, whatever the estimate says.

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
