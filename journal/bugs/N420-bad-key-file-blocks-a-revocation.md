# N420. A bad key file blocks a revocation

Status: mended

Found by: a model that tested bdba4b5a, on real processes.

## How it showed

A depot's renewal was half copied, with a new `cert.pem` and the old `key.pem`. The depot then ignored a sound `revoked.pem`, and went on sending writes to the revoked train.

## Cause

The folder's four files were taken together or not at all.

## Fix

Each reading of the folder first takes the lists that an authority which is already trusted has signed, as it would take them from a peer. A change to `ca.pem` still waits until the whole folder is usable.

## Test

`RevocationTest.aRevocationCountsWhileARenewalIsHalfCopied`.

## Cost

The list is parsed twice when the folder changes.
