# N912. A destroyed last commit vanishes in silence

Status: mended

Found by: a model tester, on df9984c0.

Scripts: none

## How it showed

A train's last commit was damaged in the log and in both copies of the outbox. It then answered with the value that the write had replaced, counted no unsent write, and passed `--until-synced`.

## Cause

The outbox takes a last frame that is bad in both copies for a commit that never finished, so it reported no loss. Only after a loss did the start join what the set-aside logs know into the shown map.

## Mend

The start also does that whenever such a log knows of writes beyond the shown map. The train is then `restoring` until the writes come back or an operator accepts their loss.

## Test

`LastCommitTest`.

## Cost

A crash between the log and the outbox, followed by damage to that same commit, leaves a replica `restoring` for a write that it never confirmed. Nothing on the disk tells the two cases apart.
