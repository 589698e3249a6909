# N284. A depot takes a snapshot beside a linked depot's delta

Status: mended

Found by: a model that tested dee485f8 on real processes. d8a37b6d has the bug too.

## How it showed

depot-1 listed no peers. After a cut, depot-2, whose log was short, dialled it just before depot-3, whose log was whole. depot-1 installed a snapshot, and so its train needed one too.

## Cause

`SnapshotAcceptance` gave the other depots 2 s to link only if they were among this depot's `--peer` addresses.

## Fix

It gives every depot of the roster that time. As with listed peers, a snapshot that has begun is not given up for a depot that links later.

## Test

`ReturningHubTest`.

## Cost

A depot that is not linked with every other begins a snapshot no sooner than 2 s after its first link.
