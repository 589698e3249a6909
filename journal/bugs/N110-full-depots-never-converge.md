# N110. Two depots whose disks are both full never converge

Status: open

Found by: the model that mended N16 to N19.

Scripts: `full-depots-never-converge`

## How it showed

Two depots were parted, and the clients of each wrote until its disk was full. After the link healed, neither took the other's writes, although two thirds of each disk were an outbox that the other depot could have settled.

## Cause

No share limits a replica's own clients, because a write may be refused only when the disk is full. An outbox shrinks only when another depot logs its writes, and that takes room which neither depot has. Making room on either disk lets it go on.

## What is left

No mend was built. A depot could hold room in a file, and give it up only for another depot's writes. Its clients would have to be kept from that room until the first outbox had shrunk.
