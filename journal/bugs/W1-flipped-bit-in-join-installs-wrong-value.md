# W1. One flipped bit in the join's scratch file installs a value that nobody wrote

Status: mended

Scripts: `flipped-bit-in-join-installs-wrong-value`

## How it showed

One flipped bit in the join's scratch file installs a value that nobody wrote, or removes records, and the train says `current`. `flipped-bit-in-join-installs-wrong-value`, also with `--held`
`SpillFile` has no checksum, and `IncompletePages` and `EntryBuffer` use it too. Traps: it is read in pieces at random places, and `StoreDamagedException` would condemn a sound store.

## Cause

`SpillFile` kept a snapshot's pages on disk without the checksums that they came with. Going through every file that a replica reads back showed two more: `ByteSpool`, which holds clients' bodies and answers that do not fit in memory, and the scratch files that the lineage was mapped from.

## Mend

- `SpillFile` keeps a CRC-32C on the heap for each 128 KB. A wrong one is a `MalformedException`, so the transfer is thrown away and fetched again, and the store is not blamed.
- `ByteSpool` does the same for each 32 KB. That client is cut off, and nothing of a damaged body is saved.
- The lineage is in plain memory off the heap (`LineagePages`), and in no file.

The rest had checksums: the log, the store, the indexes, prepared, outgoing and incoming snapshots, `memo`, `fleet`, `scrub`, `reclaim`, `incoming-idle` and `runs`. `revoked.pem` is signed. `replica.properties` has none, so that an operator can correct it. A wrong name or format there prevents a start, and damage to its third line only turns the default reclaiming off.

## Test

`SpillFileTest` and `ByteSpoolTest.aFlippedBitInASpoolsFileFailsAndIsNeverGivenOut` failed without the mend. `LineageMemoryTest` holds that no page is mapped. `flipped-bit-in-join-installs-wrong-value` passes as it is, with `--held` and with `--control`.

## Attack

Read `SpillFile`'s change and listed the other classes that read files back, and reran the script with `--held`. Nothing was found.

A later attack: One bit was flipped in each of 18 files of a stopped train with an index and unsent writes. Its digest and an indexed count stayed right, but that a bad `memo` made it `restoring`. The script passes with `--held --control`.

## Cost

The kernel can no longer evict the cold part of the lineage. It stays in memory, at about 70 bytes for each restart in the fleet: some 60 MB a year for 2,400 replicas that restart daily. A damaged scratch file costs its transfer.
