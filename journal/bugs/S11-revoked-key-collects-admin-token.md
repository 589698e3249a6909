# S11. A revoked key collects an admin token from the command line

Status: mended

Scripts: `revoked-key-collects-admin-token`

## How it showed

A revoked key collects an admin token from the command line, by listening on a stopped replica's port. `revoked-key-collects-admin-token`

## Cause

As above, from reading the source at 0b2edc2.

## Mend

The Java client refuses a certificate that is in the `revoked.pem` beside its `ca.pem`. With `--config` the commands also heed the list in the data folder, and give the file's token only to a certificate with that replica's name.

## Test

`OperatorIT.theTokenIsGivenNeitherToAnotherReplicaNorToARevokedKey`. The script passes.
The tests of the first mend were run on the code from before it, and failed.

## Attack

The script was run again, and passed. By reading, without `http-tls` the token still goes to whoever holds the port, where the documents said that it goes only to the replica. The documents were put right.

## Cost

None. Clients other than these must check for themselves, as docs/security.md says.
