# W6. An empty depot founds a new fleet while it is being sent the old one's data

Status: mended

Scripts: `empty-depot-founds-a-fleet-beside-the-data`

## How it showed

An empty depot founds a new fleet while it is being sent the old one's data. `empty-depot-founds-a-fleet-beside-the-data`
`radiusAmong` tests a peer's state, and not whether it has data. Rule 3. Trap: a new fleet that already takes writes must still be founded.

## Cause

A fleet was founded once every depot in reach was restoring, whatever they or their trains held.

## Mend

Founding also needs `--new-fleet`, and all that each linked replica had when its link came up. The flag is remembered until then.

## Test

`RestoringTest.emptyDepotsFoundNoFleetBesideATrainThatHasTheData` failed on the code before the mend. `WaysOutTest.aNewFleetStartsWithTheFlagOnOneDepot…` founds a fleet that already takes writes. The script passes in its modes `backup` and `train`.

## Attack

A depot on a new disk whose peer was dead for good was told to retire an address, which that command refuses, so it stayed `restoring`. The status now says to take that peer out, and following it was rechecked with real processes. The rules for `--new-fleet` were only read, and nothing was found in them.

A later attack: `--new-fleet` was ignored in the environment, and refused in a config file. A depot without it named the ways out in its log and its 503s. The script passes with `control`.

## Cost

When every depot has lost its disk and no train is sound, an operator must run `accept-loss`. Depots of older releases still found a fleet unasked.
