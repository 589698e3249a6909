# W27. Replacing the authority makes half a backlog `current`

Status: mended

Scripts: `replaced-authority-makes-half-a-backlog-current`

Found by: the tester of the operator's tools.

## How it showed

The tester of the operator's tools replaced the fleet's authority as `docs/security.md` says, with one of another name, and revoked nobody. A depot was `catching-up`, with 4,001 of an absent depot's 6,001 writes.
Once the old authority had left `ca.pem`, it and its train said `current`, and gave 404 to `wait_for=current`.

## Cause

The mends of W3, W4 and W8 remember which certificate each backlog and each fellow came with, and forget those that are revoked. `RevocationStore` took a certificate whose authority had gone for revoked, and a link keeps the certificate that it began with.

## Mend

Only a certificate that a list names is revoked. Retirements on a caller's word are still taken back when its authority goes (`isOfRemovedAuthority`), since that can only make a depot wait for more.

## Test

`RevocationStoreTest.replacingTheAuthorityRevokesNobody` failed before the mend. The script passes.

## Attack

With an earlier revocation under the old authority, and a kill of the depot and its train after that authority was removed, neither denied a record of the half backlog, and all had every record once the link healed.

## Cost

If a thief is shut out by replacing the authority, and is never revoked, what it claimed to hold is waited for until it is retired, or until `accept-loss`.
