# C12. A train on a slow link between tunnels never gets another write

Status: mended

Scripts: `prepared-transfer-stuck-between-tunnels`

## How it showed

A train on a slow link between tunnels never gets another write. `prepared-transfer-stuck-between-tunnels`
It was switched from a delta that would have worked. Count resumptions that reach no new key, and then go back. Trap: keeping half a shard brings deleted records back.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

A compacted transfer that has twice begun again at the same key, over a minute or more, is thrown away, and the train goes back to its delta until it has caught up (`SnapshotInstallation.stage`). No half of a shard is kept.
A train below the cutoff has no delta and was stuck in the same way. After four such starts its depot now makes it a snapshot that is kept for 30 minutes, and resumes at any chunk.
A depot counts only the starts that it sees, so a train that changed depot at each stay hardly moved. It now counts them itself, and asks every depot for small steps until the transfer ends (`ResumeHints`).

## Test

Both cases of `ShortStaysTest` fail at 0b2edc2. `prepared-transfer-stuck-between-tunnels` passes.
`ShortStaysTest.evenIfEachStayIsAtAnotherDepot` failed with that request ignored.

## Attack

Only read. Nothing found.

A later attack: A train that is restarted in each tunnel forgets its fruitless starts, but its depot's kept snapshot brought it through in the sixth stay.

## Cost

Three stays are still wasted, and such a train may cost its depot a scan.
