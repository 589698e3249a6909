# N460. A cut in the search for a delta costs a snapshot

Status: mended

Found by: a model that tested d3559f2c on real processes.

## How it showed

A train's depot could offer only a snapshot. The signal failed for 2 s while the train asked its other depot, whose log was whole. The train then took the snapshot.

## Cause

`DepotSwitch.seeksDeltaBeyond` allowed one search a minute, and counted it as soon as it began.

## Mend

A train that loses the link from which it searched, without having found a delta, searches once more. A second cut still costs the snapshot, because a link that comes and goes must get one in the end.

## Test

`DeltaSearchTest.aSearchThatIsCutIsMadeAgain` fails without the mend. The case after it shows the limit.

## Cost

A snapshot on a bad link can be put off twice, by up to 5 s each time.
