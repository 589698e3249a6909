# N975. A tablet stays locked with a good new token

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

The copy had a write that only its train had. At the depot a new token did not unlock it until that train had delivered.

## Cause

Only a checkpoint lifted a lock, and a replica that is behind gives none.

## Mend

A locked tablet first asks `/v1/me`. We did not take the sync's 503 as proof, since a restoring replica gives that without checking the token. The test is in `offline-rights.test.ts`.
