# W59. A tombstone is reclaimed before its value has come, and the deleted record is back

Status: mended

Found by: the tester of the clients and the API.

## How it showed

A train's virtual machine deleted a defect, was reverted, and made another write under the same tag. Its catch-up outlasted `--reclaim-after` and met a short tunnel. The defect was then back in that train's store for good.
Every replica said `current`, with the same writes and different digests. It took no thief.

## Cause

The mend of [L17](L17-reverted-machine-reuses-tags.md) logs the copy of a disputed delete before the backlog that has the deleted value. The sweep dropped any tombstone whose *maker* the reclaimed map covered, since a write normally follows all that it removes. The value then came, and nothing hid it.
[W52](W52-index-keeps-a-value-whose-tombstone-came-first.md) is the same fault in the indexes.

## Mend

A tombstone is dropped only once the reclaimed map also covers the last tick that it removes (`Tombstone.isReclaimedBy`). For any ordinary write that is no change.
It is done in the sweep, and not by holding the reverted replica back, since its neighbours and depots can get the copy before the value too.

## Test

`ReclaimTest.aTombstoneThatCameBeforeItsValue…` failed without the mend. `StreamedReductionTest.aTombstoneIsNotReclaimedBeforeItsValueHasCome` is the same for a large record. The tester's script passes.

## Attack

A tester looked for tombstones that now stay for ever, with 30,000 over three clocks (restarts and a wipe) and two trains that joined by snapshot, one of them at 0b2edc2. All were reclaimed everywhere, and the digests were equal.
That run had no disputed copy, and 9e0b540 was not run. By reading the join, the trimming and the sweep, no other place drops a tombstone.

## Cost

A tombstone whose value never comes is kept for ever, as those of `latest` writes are. That takes a destroyed write, a dispute or a thief.
So a forged delete that names unused ticks ([S16](S16-thiefs-delete-kills-later-writes.md)) now also reaches a train that stays away for longer than `--reclaim-after`, as its `latest` form always did.
