# N41. Putting the old certificates back undoes a revocation

Status: mended

Found by: a model that tested d8a37b6d.

## How it showed

An operator copied another authority's folder over a depot's `tls` folder, and then put the old files back. The depot let a revoked train in.

## Cause

`RevocationStore.adopt` dropped the lists of every authority that the folder did not name, and then saved that.

## Fix

Such lists are set aside, and are still saved and backed up. They count for nothing and are sent to nobody until their authority returns. Leaving them in force was rejected: peers would take them for forgeries, and a forged list on disk would count.

## Test

`RevocationStoreTest.anAuthorityThatIsTakenAwayAndPutBackKeepsItsRevocations`.

## Cost

A replaced authority's last list stays on disk for good.
