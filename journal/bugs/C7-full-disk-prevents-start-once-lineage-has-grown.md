# C7. A replica on a full disk cannot start

Status: mended

Scripts: `full-disk-prevents-start-once-lineage-has-grown`, `full-disk-prevents-start-as-the-service-user`, `full-disk-prevents-start-if-another-fills-it`, `no-free-inodes-prevent-start`, `full-btrfs-kills-replica-through-mapped-lineage`

## How it showed

A replica on a full disk cannot start, so it serves no reads and sends no unsent writes. `full-disk-prevents-start-once-lineage-has-grown` (after two weeks of a fleet), `full-disk-prevents-start-as-the-service-user`,
`full-disk-prevents-start-if-another-fills-it`, `no-free-inodes-prevent-start`, `full-btrfs-kills-replica-through-mapped-lineage`. Start without writing, and never dirty a mapped page. Trap: a larger reserve mends none of these.

## Cause

RocksDB makes several files as it opens, and the reserve could be out of reach, taken by another, or of the wrong kind. The mapped lineage needed room too.

## Mend

A store that finds no room opens read-only, and is opened for writing by the first flush that finds some. Readers of the first keep it until they end. The lineage is no longer mapped (see W1). On a file system that copies on writing, the rewriting of the last commit waits for the next, and `runs` is deleted if it cannot be written.
A start still needs room for a new folder, for mending damage, and to finish an install that a crash cut short.

## Test

`FullDiskStartTest` failed without the mend. All five scripts pass, also with `--control`. No test or script starts a replica on a full btrfs.

## Attack

Restarted replicas at random while writes failed with ENOSPC or EDQUOT, on all files or on some: every start succeeded, and nothing was lost. Reading showed that a last commit which could not be written again was not synced either. Its mend was only read.

## Cost

While it is read-only, writes stay in memory and in the log, and nothing is compacted.
