# N280. A member whose key was replaced counts as retired

Status: mended

Found by: a model that tested dee485f8 on real processes. d8a37b6d has the bug too.

## How it showed

The tester replaced a leaked key as the runbook says: revoke, issue and copy. Nobody was retired.

- A depot on a new disk took its roster from a train that had been in a tunnel since before then. It did not ask the train with the new key, and answered 404, marked `current`, for a write that it had confirmed.
- A depot that was cut off from its only fellow said `current` once that fellow's old key was revoked, and `--until-synced` passed.

## Cause

`Roster` left out every entry whose certificate was revoked. A revocation can reach a replica long before the member's entry with the new certificate does. [N143](N143-rekeyed-old-depot-stops-counting-as-a-member.md) mended that only for the feature level.

## Fix

`Roster` no longer knows of revocations, so only a retirement ends a membership. The runbook already says to retire a stolen train as well as to revoke it.

`Targets` had the same mistake: a replica forgot a depot's backlog, and said `current`, when that depot's key was replaced. A revocation now ends a target only below feature level 1, and only if the roster does not list its holder as a depot.

The first fix left the mistake in place below level 1, because a thief can pass for a depot there and make up targets under any name. But such a thief also chooses the certificate that those targets name, so its revocation never ended them.

A revocation also still ends that certificate's claim that a disk is old, and a depot's hold on reclaiming.

## Test

`ReplacedKeyTest` has all three cases, and `evenWhileSomeDepotsCertificateStatesNoRole` failed before the second fix. `AwaitedDepotsTest.orRevokedAndThenRetired` shows that the runbook ends the wait for a thief.

## Cost

A member that is revoked and not retired holds up a roll call, and keeps its only fellow `offline`. The status names it, and the command that retires it.
