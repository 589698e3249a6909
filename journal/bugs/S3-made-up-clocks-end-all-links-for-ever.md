# S3. 2.5 MB of made-up clocks end all linking, for ever

Status: mended

Scripts: `made-up-clocks-end-all-links-for-ever`

## How it showed

2.5 MB of made-up clocks end all linking, for ever. `made-up-clocks-end-all-links-for-ever`
`WireFields.bounded` limits a map, and `LogWriter.fit` does not. Trap: with one shared cap, the thief fills it and honest clocks are refused.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`MapGrowth` lets callers add 10,000 heads to a replica's map, by deltas or snapshots. After that each name may add 100, so a thief keeps no honest writer out. Peers that the operator named are not counted.
All of it is given afresh at each revocation and each start, so that an honest caller that carries a thief's clocks gets through once the thief is revoked.

Left: a thief that reaches ten or more depots within the moment that they take to tell each other could still pass 100,000 between them. That was not tried.

## Test

`ForgeryTest.madeUpClocksStopFarShortOfWhatALinkCarriesAndKeepNoHonestWriterOut` fails at 0b2edc2. `made-up-clocks-end-all-links-for-ever` passes.

## Attack

None yet.

## Cost

An empty depot with no `--peer` takes at most 10,000 writers from its callers in one run, which is four times the railway. It must be restarted for more.
