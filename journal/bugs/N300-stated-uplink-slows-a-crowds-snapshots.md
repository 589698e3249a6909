# N300. `--uplink` slows a crowd's snapshots to a crawl

Status: mended

Found by: a model that tested the core on real processes. d8a37b6d has it too.

## How it showed

Six trains each needed a snapshot of 15 MB from a depot with `--uplink 50Mbit`. It sent 6.6 Mbit/s in all, and three trains missed the minute. Without the flag they took 18 s.

## Cause

`UplinkScheduler` sets 1 MiB of the rate aside for each read that is under way. At a low rate that stopped every sender for 25 ms, although the read had long ended with a chunk of 16 KiB.

## Mend

The end of a read wakes the senders that wait for the rate.

## Test

`DepotLinkTest.aCrowdsSnapshotsFillTheStatedRate`. The finder's case now takes 15 s, at 43 Mbit/s.

## Cost

While a depot is at its stated rate, each read makes it look at all its backlogs.
