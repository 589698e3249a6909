# N245. A train with many signed maps drops proofs that it needs

Status: mended

Scripts: none

Found by: a model that read d8a37b6d.

## How it showed

Only in a unit test. Once a train kept 128 maps of depots, it dropped each map that a train had signed as soon as it came. A neighbour's map that summed up the 128 was refused, so the next map pushed out a needed one.

We guessed that 150 restarts of one writer would stall a chain of neighbours in the simulator, but they did not. Once a proof had been dropped, the next summary said something new, and was kept.

## Cause

`SignedMaps` had one bound for both kinds of map, and refused every map that said nothing new.

## Mend

Each kind has its own bound of 128, and a map that takes the place of several is kept. Beyond the bound the oldest map still goes, until a depot signs the next summary.

## Test

`SignedMapsBoundTest`.

## Cost

A train may keep 256 maps in place of 128.
