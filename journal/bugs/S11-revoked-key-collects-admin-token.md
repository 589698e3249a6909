# S11. A revoked key collects an admin token from the command line

Status: open

Scripts: `revoked-key-collects-admin-token`

## How it showed

A revoked key collects an admin token from the command line, by listening on a stopped replica's port. `revoked-key-collects-admin-token`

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
