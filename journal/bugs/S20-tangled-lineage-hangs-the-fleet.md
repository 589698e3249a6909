# S20. A thief's tangled or endless lineage hangs every replica for good

Status: mended

Scripts: `tangled-lineage-hangs-the-fleet`, `ancestry-fills-a-depot`

## How it showed

At 85565ec a stolen train uploaded 2.4 MB of blocks, with one line of 60,000 clocks that each name two parents. The depot took no write for over 400 s, and did the same work again at each start.
Another answered one `AncestryWanted` for ever. 400 MB of that took 2.4 GB of memory, in no budget and for good.

## Cause

Adding a clock with several parents walked all its ancestors to count their writes, under the lineage's lock. And every clock in an `Ancestry` of a known writer went into the lineage.

## Mend

Such a count is made only when it is asked for, which is for heads alone. An `Ancestry` adds nothing to the lineage: the link keeps up to 20,000 of the parents that it names (`MapFootnotes`).

Clocks that come with writes, or in a snapshot, are still kept without limit, as forged writes are. [security.md](../../docs/security.md#limits) says so.

## Test

`LineageTest.aLongLineOfClocks…` times out without the mend. `DefinedTwiceTest.whatAPeerSaysOfItsAncestryIsNotKept` has the other half, and fails too. Both scripts pass: the depot took a write in 0.1 s, and started in 5 s on a busy machine.

## Attack

Two more ways kept a depot from writing for over a minute. One named 40,000 clocks of a line in a map, after a `Lacking`, and each was walked. The source now ignores all that writer's heads, with no walk.
The other was 40,000 blocks in one message, each opening a clock, for each of which two maps were worked out afresh. Both are now kept running (`AdvancingMap`, `PeerFrontier`).
`MapFootnotesTest` times out with the walk put back, and `ForgeryTest.aMessageWhoseBlocksEachOpenAClock…` with either map worked out afresh.

A later attack: Both first scripts came from this attack, and the tangled one was run again and passes. After the mend, a `Lacking` followed by a map of 40,000 forked clocks, and a message of 40,000 blocks that each open a clock, each kept a depot from taking writes for over a minute after the revocation. Both were mended and rechecked.

## Cost

A source asks again about unknown clocks on each link.
