# S30. Going back to 0.1.0 undoes a revocation

Status: mended

Found by: the tester of the operator's tools.

Scripts: `going-back-undoes-a-revocation`

## How it showed

A depot had learnt over a link that a train was revoked. It went back to 0.1.0 as the runbook said, the train linked again, and its write reached the fleet.

## Cause

A list that is learnt is saved in the data folder, and 0.1.0 reads only the one in the `tls` folder. The runbook did not say so.

## Mend

The runbook's first step in going back copies the authority's list there. The replica cannot do that itself, since it may not write to that folder, and 0.1.0 cannot be changed.

## Test

`RunbookCertificatesIT.aDepotThatGoesBack…` reads the step from the runbook and takes it, on real processes. Without that sentence the revoked train's write gets in, and the test fails.
The suite has no program of 0.1.0, so this one stands in for it, with its learnt list deleted and no fellow to learn it from. The script's `control` is the new procedure, and passed for the tester. Its other mode is the old procedure, and still fails.

## Attack

With the real 0.1.0, the procedure kept a revoked train out while an honest one linked: plainly, after a key rotation, by way of a backup, for a second revocation, and after upgrading again.
It failed where the list came from an authority that was restored from a backup older than the train's rotated key, since 0.1.0 refuses only the very number (`going-back-as-told-lets-a-rotated-key-in`). That is the cost of [S25](S25-restored-authority-leaves-a-rotated-key-valid.md), and the runbook now says not to go back then.

## Cost

None.
