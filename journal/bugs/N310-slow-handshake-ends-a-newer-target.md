# N310. A slow handshake ends a newer target

Status: mended

Found by: a model that traced seed 27000076 on aecb717a, before its rebase. It was not shown on real processes.

## How it showed

A depot had been told that it lacked a restarted depot's write. It said `current` as its own link to that depot came up, though it still lacked the write.

## Cause

The map of a handshake took the place of every target of its sender. This map had left before the write was made, and another depot had passed on a later one while the handshake lasted.

## Mend

A target of the same run stays if another depot has brought news of it since the link was opened.

## Test

`LastingTargetsTest.aSlowHandshakeDoesNotEndABacklogThatWasPassedOnMeanwhile`.

## Cost

A depot that was reverted with its memory keeps its run. If its lost backlog is passed on during a handshake, only the next link ends the wait. That was already so for one passed on just after the handshake.
