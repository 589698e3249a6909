# S29. `certs init` overwrites an authority whose key is away

Status: mended

Scripts: `certs-init-overwrites-an-authority-whose-key-is-away`

Found by: a tester.

## How it showed

An authority's `ca.key` was kept elsewhere. `certs revoke` then said to run `certs init`, which replaced the certificate, the ledger and the list. With the old key back, a stolen train could no longer be revoked.

## Cause

Only `ca.key` was taken to show that a folder has an authority, and nothing checked that it is the key of `ca.pem`.

## Mend

`init` refuses a folder that has `ca.pem` or `issued.txt` too. The other commands say that the key is missing, or that it is the wrong one.

## Test

`RevocationStoreTest.anAuthorityWhoseKeyIsInASafe…` and `andAnotherAuthoritysKey…` failed before the mend. The script passes.

## Attack

A tester found no hole in this mend, but noticed one beside it. If another authority's list had been put in front of this one's in `revoked.pem`, as when one replaces the other, `certs revoke` dropped the earlier revocations.
It then went on from all the lists in that file. `anotherAuthoritysListInFront…` failed before that.
Another tester showed that this could undo a revocation (`old-authoritys-list-displaces-the-new-ones`). The old authority's list then had the new one's numbers too, so replicas kept only that, and forgot it when the old authority was removed.
An authority now goes on only from the lists that it has signed, and `norIsThatListDisplaced…` failed before that. By reading, whoever has stolen the old authority's *key* can still sign such a list, so put the new list in every `tls` folder as the old authority is removed.
A third then showed that a flipped bit in the authority's own list made it go on from none (`damaged-list-drops-earlier-revocations`). That is now an error which says what to put back, and `withNoListOfItsOwn…` failed before.

That tester rechecked the error, and only read the replacing of an authority.

## Cost

After an `init` that failed half way, the folder must be emptied before the next.
