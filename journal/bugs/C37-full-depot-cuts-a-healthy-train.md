# C37. A depot with a full disk cuts a healthy train again and again

Status: mended

Scripts: `full-depot-cuts-a-healthy-train`

## How it showed

In an attack on the mend of C15. A depot with a full disk and a heap of 512 MB had 175 returning trains on weak links. A train on a perfect link got 1 of 121 writes in two minutes, and was cut 44 times.

## Cause

The weak links' frames took all the memory for sending. Any other large frame then had to wait in a file, and with no room for that it ended its own link.

## Mend

It is the oldest frame in memory that gives way, unless its link has shown itself to be fast (`LinkMemory`). That link ends, and its train goes on from the byte at which it was cut.
A first try let each frame keep its place for a second. The healthy train then still had to win a place against 175 others, and got nothing.

## Test

`LinkMemoryTest.withNoRoomOnTheDiskAFrameThatIsStuck…` failed without the mend. In the script the healthy train has all its writes after a few seconds, and is never cut.

## Attack

The script passes since the mend: the healthy train had its writes in 12 s, and was never cut. The weak ones were cut 2,500 times.

## Cost

Weak links are still cut for as long as both the disk and that memory are full, and now in mid-message. A train of 0.1.0 begins such a message again.
