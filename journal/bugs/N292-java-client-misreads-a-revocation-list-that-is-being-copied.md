# N292. The Java client misreads a revocation list that is being overwritten

Status: mended

Found by: a model that read the code. Another model reproduced it with the test below.

## How it showed

While `revoked.pem` was cut short, every call failed. While it was empty or missing, a revoked replica was accepted again, which the lead had not foreseen.

## Cause

Each request took the file as it was at that instant.

## Fix

`RevokedCertificates` reads an empty or broken file again for up to a second. A file that is missing, or stays empty, leaves the last lists in force. One that stays broken still refuses every replica.

## Test

`RevokedCertificatesTest`.

## Cost

An empty file delays a client's first call by a second. A broken one delays each refusal by a second for each connection that is tried.
