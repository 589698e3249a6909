# N931. Slow downloads crash the replica

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

900 clients each read one 8 MiB photo at 16 KB a second. A replica with a heap of 512 MB ended with `OutOfMemoryError`, as did one with the default heap under 3,000. None had got 503.

## Cause

A download held a chunk of 256 KiB for as long as its client took to read it, and kept its first chunk to the end. No share of the heap covered either.

## Mend

`FileDownload` cuts each chunk into the answers' spools, which have a share of the heap and then spill to the disk. A few permits bound the chunks between the disk and a spool. If the spools are full, a download keeps one piece of 32 KiB, and reads the chunk again for the next. So nobody is refused, and nobody holds a permit while waiting for a client or a peer.

A permit for each chunk in hand was the proposed fix. The files' share has room for about 20 on the default heap, so 20 slow tablets would have stopped every other download. A limit on downloads would have been as low.

The cost is one more copy of each byte. On three cores of a very busy machine, nine downloads of 400 MB over loopback took 1.7 to 2.2 s before and 2.0 to 2.9 s after, and 11% more processor time. Files of 100 KB did not differ beyond the noise. With the spools full, a chunk is read up to eight times.

Test: `FilesIT.downloadsThatNobodyReadsHoldNoChunksInTheHeap`.
