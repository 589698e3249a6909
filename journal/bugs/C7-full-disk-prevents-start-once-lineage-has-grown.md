# C7. A replica on a full disk cannot start

Status: open

Scripts: `full-disk-prevents-start-once-lineage-has-grown`, `full-disk-prevents-start-as-the-service-user`, `full-disk-prevents-start-if-another-fills-it`, `no-free-inodes-prevent-start`, `full-btrfs-kills-replica-through-mapped-lineage`

## How it showed

A replica on a full disk cannot start, so it serves no reads and sends no unsent writes. `full-disk-prevents-start-once-lineage-has-grown` (after two weeks of a fleet), `full-disk-prevents-start-as-the-service-user`,
`full-disk-prevents-start-if-another-fills-it`, `no-free-inodes-prevent-start`, `full-btrfs-kills-replica-through-mapped-lineage`. Start without writing, and never dirty a mapped page. Trap: a larger reserve mends none of these.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
