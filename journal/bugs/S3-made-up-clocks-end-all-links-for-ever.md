# S3. 2.5 MB of made-up clocks end all linking, for ever

Status: mended

Scripts: `made-up-clocks-end-all-links-for-ever`

## How it showed

2.5 MB of made-up clocks end all linking, for ever. `made-up-clocks-end-all-links-for-ever`
`WireFields.bounded` limits a map, and `LogWriter.fit` does not. Trap: with one shared cap, the thief fills it and honest clocks are refused.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`MapGrowth` lets callers add 1,000 heads a day to a replica's map, by deltas or snapshots, and always up to 3,000, or 10,000 if it was nearly empty. After that each name may add 100, so a thief keeps no honest writer out. Peers that the operator named are not counted.
A thief can give each of 60 depots different clocks at one moment, and honest depots must then pass them on to a hub that they dial. So for an hour after a revocation known depots have room for 80,000 more ([S19](S19-made-up-clocks-after-a-revocation.md)), and each start gives the room afresh.
The names of writers that a snapshot or an `Ancestry` brings into the lineage are bounded too.

## Test

`ForgeryTest.madeUpClocksStopFarShortOfWhatALinkCarriesAndKeepNoHonestWriterOut` fails at 0b2edc2. `made-up-clocks-end-all-links-for-ever` passes.

## Attack

A thief that gave 9,000 made-up clocks to each of four depots at one moment left two of them refused by their hub after the revocation, with their writes unsent. That was mended and rechecked.

A later attack: The room that follows any revocation let a thief overfill the map again, which became S19. 40,000 one-write blocks in one message held up all commits for over a minute after the revocation, which was mended under S20 and rechecked.

## Cost

An empty depot with no `--peer` takes at most 10,000 writers from its callers in a day, which is four times the railway, and one with data 1,000 new ones. It must be restarted for more.
