# W8. A wiped train denies its own confirmed write, which its neighbour has just told it of

Status: mended

Scripts: `wiped-train-denies-a-write-that-its-neighbour-holds`

## How it showed

A wiped train denies its own confirmed write, which its neighbour has just told it of. `wiped-train-denies-a-write-that-its-neighbour-holds`. `onOldDisk` keeps a flag, and not the map. Rule 2.

## Cause

Only a flag said that the disk was old, and any depot's word cleared it.

## Mend

The own writes that a handshake shows are saved in [the account of gaps](../known-gaps.md), with who holds them. The replica is `restoring` until it has them, or that peer is back without them, retired or revoked.
So are those in a depot's later map, once that falls due, if their clock is known here.

## Test

`RestoringTest.aWipedTrainWaitsAcrossARestart…` failed on the code before the mend. `LinkFuzzTest` requires that no impostor's claim outlasts its revocation. The script passes.
`RestoringTest.aDepotIsRestoringAgainOnceAFellowsLaterMap…` failed before later maps counted.

## Attack

Its script was rerun and passed. In the simulator a wiped train whose neighbour was then wiped too became `current` without an operator. Nothing was found.
Own writes counted only at a handshake, so a replaced depot denied those that a train brought to its fellow later (`own-writes-heard-of-after-the-handshake-are-denied`). That was mended.

A later attack: A wiped depot that had heard of its own writes from a train stayed `restoring` across a restart and a brief link. But own writes counted only at a handshake: heard of in a later map, they were denied with 404, and `If-None-Match` passed. That was mended and rechecked. The script passes with `--control`.

## Cost

A stolen train can keep a peer `restoring` until it is revoked.
