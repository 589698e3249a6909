# C25. A lease that is renewed for ever fills the disk, and clients get 507

Status: mended

Scripts: `stale-lease-fills-depots-disk`

## How it showed

A lease that is renewed for ever fills the disk, and clients get 507. `stale-lease-fills-depots-disk`. Trap: a flapping train that does advance needs its lease.

## Cause

A write that found the disk full waited only for derived data, and not for the log, which gave way half a second later.

## Mend

The log is now the last of those that a write waits for (`Replica.canMakeRoom`), and a full disk breaks any lease. The lease itself is unchanged: a peer that never advances looks like one on a bad link, and keeps the log only while there is room.

## Test

`TightDiskTest.aWriteIsToldToWaitForAsLongAsTheLogCanMakeRoom` failed without the mend. The script passes, also with `control`.

## Attack

Reran the script, and read the change. Nothing was found.

## Cost

Such a peer can still fill the disk up to `--log-max-size`. Derived data is then dropped, and writes wait about two seconds.
