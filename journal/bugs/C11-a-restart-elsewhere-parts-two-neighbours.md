# C11. A restart elsewhere stops two neighbours exchanging writes

Status: mended

Scripts: `a-restart-elsewhere-parts-two-neighbours`

## How it showed

A restart elsewhere stops two neighbours exchanging writes, for as long as their link lasts. `a-restart-elsewhere-parts-two-neighbours`. Add up every map that the peer has announced on the link.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`Outbound` keeps the heads that have vanished from the maps of its link, and counts them as held.
At first it kept earlier heads even beside a map whose clocks were all known, which gave wrong verdicts to the stub of `bench verdicts`, whose maps go back (`BenchIT`). That narrowing came after the attack.

## Test

`UnknownClocksTest.aRestartElsewhere…` fails at 0b2edc2. `a-restart-elsewhere-parts-two-neighbours` passes.

## Attack

Only read. Nothing found.

A later attack: The script passes, also since `Ancestry` no longer enters the lineage. A restart from before the neighbours' link came up could not be brought to its case, since the train cuts its log only once it has caught up. Nothing was found.

## Cost

Up to one more map for each link.
