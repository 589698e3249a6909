# S6. Removing an authority does not end its open links

Status: open

Scripts: `removed-authority-keeps-its-links`

## How it showed

Removing an authority does not end its open links. `removed-authority-keeps-its-links`. `PeerTrust.requireStillGood` checks only revocation and expiry. Trap: both authorities may have one name.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
