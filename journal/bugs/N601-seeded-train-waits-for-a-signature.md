# N601. A train that was seeded from an offline train's backup cannot deliver

Status: mended

Found by: a model that tested 7becd0a9, on real processes with TLS.

## How it showed

The new train's own writes stayed parked at the depot while the original train was away. It was seen three times, and the control passed. Both ends said `current` meanwhile, and named the wait for a signature.

## Cause

A train signs its unsettled parcels only as it sends them to a neighbour, so its backup had them unsigned. The seeded train carried those writes with no proof, and its own writes followed them.

A depot's backup had the same gap. It had no signed map, so a train that was seeded from it could not deliver that depot's writes to another depot while the first was cut off.

## Fix

A backup now has the proofs that its maker would give over a link (`BackupProofs`). A train signs each parcel that has its writes, and a depot signs the backup's map. `restore` removes a replica's signatures from its own parcels, so a restore under the same name gives the outbox that it gave before. The receiver's checks have not changed.

A train could have signed one map of its writes instead, which is cheaper. That was not done, because a map does not cover contents, and whoever held it could alter those unsent writes.

## Test

The first two cases of `SeededTrainTest`, and `StolenKeyTest.aTrainThatIsSeededFromAnOfflineTrainsBackupIsNotTakenForAThief`, fail without the fix. The finder's script failed on 7becd0a9, and passes with the fix. The depot's case also passed once on real processes, and so did a new backup that 7becd0a9 restored and delivered.

## Cost

No format changes. A train's backup takes one signature, and has one copy of its certificate, for each unsettled commit. The seeded train delivers those parcels singly, as a carrier does (N246). With 20,000 single writes, in one run, the backup took 5 s and 14 MB, and their delivery took 14 s. A backup that an earlier build made still lacks the proofs, which belongs to [N341](N341-signatures-are-lost-with-the-outbox.md).
