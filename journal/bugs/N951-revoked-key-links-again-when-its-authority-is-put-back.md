# N951. A revoked key links again when its authority is put back

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A train was revoked, and the authority was then replaced. One depot got a new disk, and the old authority was added to its `ca.pem` again, to let in a late train. The thief linked there, read new records and wrote to the fleet.

## Cause

A replica kept the lists of a removed authority, but passed them to nobody, and dropped any list that it could not check.

## Mend

A depot sends those dormant lists once on each link. A replica keeps a list that it cannot check if a depot sent it, up to 128 KiB in all. Such a list revokes nothing until its authority is back and its signature has been checked, and it displaces no other list. So a false one can only use up the room.

Asking the peers when the authority returns would have been cheaper, but leaves a gap in which a thief that is already dialling gets in. Passing the old authority's certificate along would prove nothing, since the receiver cannot check that either.

The message has no numbered fields, so it has no digest of dormant lists, and each new link carries them: about 300 bytes, and 40 for each certificate. They go only beside an equal digest, where release 0.5.0 does not look at them.

Test: `RevocationTest.aDepotWithANewDiskRefusesAThiefWhenTheAuthorityThatRevokedItIsPutBack`.

## What is left

Trains do not pass dormant lists on. So an only depot that loses its disk gets them back only from its backup, or with the old `revoked.pem`.
