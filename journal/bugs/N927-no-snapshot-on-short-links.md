# N927. Depots on short links never begin a snapshot

Status: mended

Found by: a model tester, on real processes of df9984c0.

## How it showed

Two depots below the others' cutoff took no byte of a snapshot over 15 links of 4 s.

## Cause

A depot waits 5 s for writes that may be on their way, and that began again with each link. So did its wait of 2 s for other depots to dial, which we found by reading.

## Mend

Both now go on from link to link, until the peer gives a delta or a snapshot is installed. [N925](N925-returning-depot-never-asks.md) lists the bounds. The script's write arrives over the second link. `PutOffSnapshotTest` has a case for each wait.
