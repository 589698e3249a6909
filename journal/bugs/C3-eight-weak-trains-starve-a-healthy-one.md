# C3. Eight weak trains starve a healthy one at an idle depot

Status: mended

Scripts: `eight-weak-trains-starve-a-healthy-one`, `weak-trains-take-every-slot`

## How it showed

Eight weak trains starve a healthy one at an idle depot. `eight-weak-trains-starve-a-healthy-one`, `weak-trains-take-every-slot`
It got 4 KB in 90 s. `LinkMeter.room` takes four lagging streams for a full link. Give every waiting train a trial turn within some seconds, whatever the estimate says.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

The estimate still chooses who runs, but no longer decides who may. Every backlog that waits gets a trial turn (`TrialTurn`), and keeps running while it is twice as fast as those that were chosen.
The limit of 128 running backlogs is gone, since [C1](C1-upload-storm-kills-depot.md) and C15 bound their memory. Serving everybody at once was the simpler choice, and was turned down because the queue is what lets trains move to another depot, and what keeps load from causing compacted transfers.

In passing: a depot that is slow to read is judged at both ends of a period, and a quoted wait is at most a day, so a decayed capacity can no longer make it malformed.

## Test

`WeakLinksTest` fails at 0b2edc2, with 8 weak trains and with 135. `eight-weak-trains-starve-a-healthy-one` passes (70 MB in 7 s), and so does `weak-trains-take-every-slot`.

## Attack

A ninth train whose link is less than twice as fast as the weak ones', so that a trial turn cannot prove it faster, still got its 4 MB in 24 s. Nothing found.

A later attack: A healthy train had its 41 MB in 2 to 7 s beside 9, 60 and 700 weak ones. The mends of C35 and C33 each brought this bug back for a while: see their files.

## Cost

On a link that is really full, a queue that lasts over 24 s moves towards equal shares. A healthy train can wait that long for its trial while others are ending.
