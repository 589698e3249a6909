# S8. One misordered block keeps returning trains out for good

Status: mended

Scripts: `misordered-block-keeps-trains-behind`

## How it showed

One misordered block keeps returning trains out for good. `misordered-block-keeps-trains-behind`. `Block.verify` lets a clock's row come before its parent's. Trap: refusing in `decode` makes existing logs unreadable.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

A block from a peer is refused if a clock's first row comes before the write that it descends from (`Block.requireParentsFirst`), in deltas and in tails. Decoding is unchanged, so existing logs stay readable.

## Test

`ForgeryTest.aBlockIsRefusedIfAClockOpensBeforeItsParentsWrite` fails at 0b2edc2. `misordered-block-keeps-trains-behind` passes.

## Attack

Only read. Nothing found.

A later attack: Forks, repeated parents, successors of honest writers' running clocks, and writes that replace themselves, each other or writes that nobody made were all taken. After the revocation a delta, a snapshot, a backup and a restart all worked. A write that replaces ticks to come did harm, and became S16.

## Cost

A block that opens a clock may be decoded once more.
