# N320. A parcel whose fsync failed is confirmed after a restart

Status: mended

Found by: a model that traced `--damage` seed 491043929450 on bdba4b5a. It was not shown on real processes.

## How it showed

The simulator said that 23 writes were lost which no fault had destroyed. A train had restarted with a parcel that its process could read, and that was not on its disk. In a scripted case, a depot confirmed such a parcel and then lost it in a power cut, while the train said that it had no unsent writes.

## Cause

If a process dies before the fsync of the outbox's first copy has succeeded, the next process reads that frame from the kernel's cache. The outbox made it durable only at its next change or its first mending, and a link could come up before either.

We first took it for a mistake in the simulator, whose two audits disagreed about that parcel.

## Mend

If the copies of the last segment differ, the start mends that segment before the replica links with anybody. On a full disk it writes the last frame again in place.

A full file system that cannot even overwrite allows neither. The outbox then remembers that its last change may be lost (`Outbox.mayLoseLastChange`), until it has been mended. Meanwhile the replica confirms no parked write to a peer, so the peer keeps the write and sends it again. The retry of a client's blind write had the same gap, and now gets 503 for that time.

## Test

`UnsyncedParcelTest` lost an acknowledged write without the mend. `OutboxTest.aParcelWhoseFsyncFailed…` covers the full disk.
`UnsyncedParcelTest.evenOnAFullDiskThatCannotOverwrite` lost an acknowledged write until the second part of the fix. `EarlierAttemptsTest` covers the answer to a retry, and fails if that check is taken out.

## Cost

Such a start writes and syncs one segment of the outbox, which is usually at most 1 MB. It fails if the disk refuses that for any reason but lack of room, as the first commit would have. On a disk that cannot overwrite, parked writes that were durable also go unconfirmed until there is room.
