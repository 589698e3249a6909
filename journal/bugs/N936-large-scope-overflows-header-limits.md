# N936. A legal scope overflows the clients' limits on headers

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A train had 255 ranges in 8,160 bytes. The Java client and every command failed with "no answer" on each read with `within=scope` and on each 421, so a refused write was reported as perhaps saved. With ids that are not ASCII, the header had 22 KB, and Node failed too.

## Cause

`Tideline-Scope` listed every range, percent-encoded, on one line. The Java client takes 8,192 bytes in a line.

## Mend

The header lists ranges up to 3,000 characters, and then ends with `...`. `ScopedReplicaTest` checks it for the largest scope.

| option | result |
|---|---|
| Raise the Java client's limit. | It helps neither released clients, nor Node at 16 KB, nor nginx, which by default takes 4 KB. |
| Count the encoded header against the scope's limit. | A train with a legal scope would no longer start, and a user's ranges, with those of their roles, could still overflow it. |
| Abridge the header (chosen). | An abridged header claims less than the answer covers, and never more. The status and `/v1/me` have the whole lists. |
