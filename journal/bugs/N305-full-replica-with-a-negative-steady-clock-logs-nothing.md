# N305. A full replica whose steady clock is negative never tries to log its peers' writes

Status: mended

Found by: the model that mended N110.

Scripts: none

## How it showed

With the mend of N110, two full depots still did not converge on one seed of three. Neither tried to log what the other had sent.

## Cause

`GroupCommitter` waits between tries on a full disk, and the time of the first try began as zero. A steady clock may read below zero, as it often does in the simulator. If a client's write had found the disk full, the first try then lay far in the future.

The first guess was that a slice of the backlog needed more room than the outbox could lend. That led to logging one message at a time on such a depot, which was kept because it borrows less.

## Mend

That time now begins as `Long.MIN_VALUE`.

## Test

`OutboxRoomTest.partedDepotsConvergeThoughTheirClientsHaveFilledBothDisks` fails on its third seed without the mend.

## Cost

None.
