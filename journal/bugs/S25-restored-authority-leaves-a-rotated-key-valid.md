# S25. A restored authority leaves a rotated key valid

Status: mended

Scripts: `restored-authority-leaves-a-stolen-key-valid`

Found by: the tester of the operator's tools.

## How it showed

The tester of the operator's tools backed up the authority, rotated a train's key, restored the authority, and revoked that train. The command said "Revoked", the depot's count went up, and the train stayed linked and went on writing.

## Cause

A list names serial numbers, which were random, and the authority knew only those in its `issued.txt`. The runbook said to back it up once, when that file is empty. Nor was the file synced.

## Mend

All the certificates of one name share the upper half of their serial numbers, until that name is revoked, and a replica refuses them all if a list has one (`SerialFamily`). No clock has to be right for that.
That half is taken from the name's last certificate, or else is a hash of the authority's key and the name. So an authority that has no record of a name, and refuses to revoke it, can do so once it has issued one more certificate to it. `issued.txt` is synced.

A backup cannot know of a later revocation of the same name, nor of what an earlier release issued since. The runbook now says to back up after each revocation and after an upgrade, and what to do otherwise.

## Test

`RevocationStoreTest.aRestoredAuthorityRevokesAKey…` and `andOneThatItNeverIssued…` failed before the mend. The script passes.

## Attack

A tester revoked a train, backed the authority up, issued that train's replacement, and restored the backup. `revoke` then listed only the old number again (`restored-authority-leaves-a-replacement-key-valid`).
If all of a name's known certificates are revoked, it now lists a number of those that would be issued next. `andAReplacementForAName…` failed before that.

Rotations before and after a backup, also of certificates of 0b2edc2, shut out that train and no other, across a restart of the depot, and its replacement linked and could be revoked in turn.
Another tester revoked a name twice before the backup, and went through two rounds of revoking and issuing. The key stayed shut out.


## Cost

Replicas of earlier releases, the commands and the Java client refuse only the very numbers in a list. Revoking a name twice counts as one more revoked certificate. A restored authority that has missed a name's revocation issues it a certificate that is refused, until it has revoked that name too.
