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

Our first version staged the rebuild of a lost outbox, which takes all others' writes for safe. With damage forced after every power cut, one seed in 500 then logged a train's unsettled write at a depot without its parcel. Now only what the outbox had shown counts as safe.

## Test

`LastCommitTest`.

## Cost

A crash between the log and the outbox, followed by damage to that same commit, leaves a replica `restoring` for a write that it never confirmed. Nothing on the disk tells the two cases apart.

## Two checks that assumed otherwise

- `--damage --seed 84` met that very case. The simulator's ledger had never read the commit in a log, and so refused a map that named it. It now learns of such a write from the damaged log at the next start, and counts it as destroyed until a disk has it again. Nobody was told of that write.
- `RecoveryFromDamageTest` read the record as soon as its retry was answered, which may now be while the train is still `restoring`. It now checks the retry's tag as well, and waits for `current` before it reads.

We could have asked for a bad last frame in the outbox as well. But a commit that is zeroed or cut off in both copies leaves none, and would again be denied in silence.
