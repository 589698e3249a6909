# C70. An honest train's writes wait until an operator trusts it

Status: open

Found by: the author of the signatures.

Scripts: `unsigned-writes-wait-for-trust`

## How it showed

Under TLS, a train loses its log and both copies of its outbox. Its unsent write reaches the depot only after `accept-loss --trust`, which the depot's log asks for.

## Cause

Only the store has the write, so it can leave only as a snapshot, and [a train's snapshot cannot be checked](../seals.md#snapshots). A thief would offer the same.

## What is left

The wait is deliberate. These cases wait for the same reason, and have no script here:

- A train that lists no depot needs the command on the neighbour that it uploads through, and then on the depot.
- A train is revoked while its writes are parked, and they remove values that had not arrived (`StolenKeyTest`).
- A write replaces another writer's lost value. It needs `accept-loss` on a depot as well as on its train.
