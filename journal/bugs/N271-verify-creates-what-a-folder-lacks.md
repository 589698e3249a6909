# N271. `verify` creates the parts that a folder lacks, and calls it sound

Status: mended

Found by: models that tested the operator's tools.

## How it showed

Root ran `verify` on a folder without `store/`, `log/` or `lock`. The command created the part as root's, and the replica, which ran as another user, no longer started. `verify` also called a folder sound that lacked `outbox/` or `log/memo`, or whose `store/lineage` was damaged.

## Cause

`verify` opened the folder as a starting replica does, and it passed over the files that a replica can do without.

## Mend

`DataFolder.openAsItIs` creates nothing, and `Verification` reports each of those parts. A folder of a release that had no outbox needs none. `salvage` had the same mistake, and now gives the parts that it creates to the owner of `replica.properties`.

## Test

`VerificationTest`, and `SalvageCommandIT` for `salvage`.

## Cost

None.
