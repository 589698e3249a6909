# C21. A moment of full disk stops a snapshot for up to 30 minutes

Status: mended

Scripts: `passing-full-disk-pauses-snapshot`

## How it showed

A train had most of a snapshot when another program filled its disk for a moment, so the transfer gave way to a write. With the disk free again and the link up, the train asked for nothing for up to 30 minutes.

## Cause

`DiskShortfall` took one failure for proof that the snapshot cannot fit. It paused for five times as long as the transfer had been under way, tunnels included, unless five times what had arrived was free.

## Mend

The pause is 5 s after a first failure, and four times as long after each further one, up to 30 minutes. It ends as soon as the disk has clearly more room than the failed attempt had: a quarter of what had arrived more.

## Test

`SnapshotRoomTest`, in the simulator: both its cases failed without the mend. The script passes, also with `--control`.

## Attack

A snapshot that never fits was fetched four times in 150 s, with growing pauses, and the train took writes throughout. Nothing was found.

## Cost

A large snapshot that never fits is fetched in vain five or six times in the first half hour, where it could be once.
