# C32. Load causes a compacted transfer

Status: mended

Scripts: `load-causes-compacted-transfer`

## How it showed

Load causes a compacted transfer, which the README says never happens. `load-causes-compacted-transfer`. `LinkMeter.ownRate` ignores fewer than four urgent streams.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

What urgent streams have lately taken is added to a train's measured rate, however few they are, unless each got over four times as much as the train (`LinkMeter.ownRate`).
Live streams that lag by only a few large messages report nothing, so beside those it goes by all that the link has lately carried.

## Test

`WeakLinksTest.whatAFewFellowDepots…` fails at 0b2edc2. `load-causes-compacted-transfer` passes.

## Attack

Beside three trains whose live streams lagged, a returning train came compacted, twice of twice. That was mended, and the script then passed. `LinkMeterTest` fails without that mend; it tests the estimate, and no whole fleet. Three other loads passed.

A later attack: With two fellows, fellows that come later, or three other returning trains, the train took every write. Beside three live streams that lag it came compacted, in one run before the scheduler's mends; in one run after them it did not.

## Cost

A train on a slow link beside other slow urgent streams may be compacted later than it could be.
