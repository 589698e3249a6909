# N110. Two depots whose disks are both full never converge

Status: partly mended

Found by: the model that mended N16 to N19.

Scripts: none

## How it showed

Two depots were parted, and the clients of each wrote until its disk was full. After the link healed, neither took the other's writes, although two thirds of each disk were an outbox that the other depot could have settled.

## Cause

No share limits a replica's own clients, because a write may be refused only when the disk is full. An outbox shrinks only when another depot logs its writes, and that takes room which neither depot has. Making room on either disk lets it go on.

## Mend

The outbox lends the room. When a full depot cannot park or log what arrives while another depot is linked, and its outbox has not shrunk for 5 s, it deletes the second copy of a sealed outbox segment and tries again in the same turn, so that no client takes the room first (`OutboxRoom.borrow`). It chooses only a segment whose writes it has logged, and whose copies it has just read whole. It lends nothing beside a damaged store. Each write that it logs lets the other depot drop two copies. The outbox's usual repair makes the second copy again when there is room.

A reserve file was considered and not built, because it would refuse clients' writes while the disk still had room.

The depots still wait if the sealed segments of each outbox are together smaller than the next message, or if a disk cannot hold the records of both depots. They can also stall half way, which is [N463](N463-full-depots-stall-half-way.md).

## Test

`OutboxRoomTest.partedDepotsConvergeThoughTheirClientsHaveFilledBothDisks` fails without the mend. It replaces the script `full-depots-never-converge`, which passed with the mend. The test also found [N305](N305-full-replica-with-a-negative-steady-clock-logs-nothing.md).

## Cost

Up to 128 segments of a full depot's outbox can have one copy for a while. Their writes are in the log or the store as well, but a fault in the remaining copy then counts as the loss of both. The simulator does not excuse that, so a random run that meets it will fail. `tideline verify` calls such a copy damaged, and the replica reports its repair as it would after a disk fault. No format or message has changed.
