# N920. A restoring replica answers 404 for files, users and roles

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

With `allow_partial=true`, a train on an empty disk answered 404 for a confirmed photo once another field of its record was there. It did the same for a user, their tokens and a role.

## Cause

Each of those calls made its own 404, and only the read of a record looked at the replica's state.

## Mend

`PartialAnswers.absence` now makes every 404 about data, and gives 503 while the replica is restoring. That includes issuing a token for a user who has yet to arrive. `UnheldRecordsTest` has five rows for it.
