# N360. A waiver of signatures passes to another key of the same name

Status: mended

Found by: a model that read the fix of [N91](N91-accept-loss-lets-a-linked-thiefs-forgery-in.md).

## How it showed

An operator ran `accept-loss --trust` for a train that was away. A replica with another key of that name then linked, and its unsigned writes were logged.

## Cause

`Waivers` kept each waiver by the train's name alone.

## Fix

A waiver is for the certificate that offered the waiting writes. It ends when that certificate is revoked, and is not granted for a revoked one.

## Test

`SignedRelayTest.aWaiverDoesNotPassToAnotherKeyOfTheSameName` fails without the fix. `StolenKeyTest.unsignedWritesAreTakenOnlyFromATrainThatTheOperatorNames` relied on the bug, because it issued a new key for each link. It now uses one key.

## Cost

If a trusted train gets a new certificate before it has delivered, the operator must run the command again.
