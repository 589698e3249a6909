# S6. Removing an authority does not end its open links

Status: mended

Scripts: `removed-authority-keeps-its-links`

## How it showed

Removing an authority does not end its open links. `removed-authority-keeps-its-links`. `PeerTrust.requireStillGood` checks only revocation and expiry. Trap: both authorities may have one name.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`PeerTrust.requireStillGood` also checks the certificate's signature against the keys in `ca.pem`, once for each link and each reading of that file.

## Test

`RevocationTest.aLinkEndsWhenItsAuthorityIsReplacedByOneOfTheSameName`. The script passes.
The tests of the first mend were run on the code from before it, and failed.

## Attack

The script was run again, and passed. Otherwise only read, and nothing was found.

## Cost

One signature check for each open link when the certificates are reloaded.
