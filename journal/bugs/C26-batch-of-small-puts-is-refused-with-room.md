# C26. A batch of under 1 MB gets 413 with the disk empty

Status: partly mended

Scripts: `list-that-does-not-pack-is-refused`

## How it showed

A batch of under 1 MB gets 413 with the disk empty. `batch-of-small-puts-is-refused-with-room`. This is the README's "one breach" of promise 5. Trap: splitting it breaks all-or-nothing.

## Cause

A conflicting value must stay, so each put cannot use a tombstone for all fields, and must name the 500 others of the same write. That is five million tombstones, which were listed, and shown, from the heap.

## Mend

Such a request is [drafted](C28-writes-to-a-huge-record-hold-up-all-others.md), and the draft keeps its lists in shares, in a scratch file (`WriteDraft`, `StoreDraft`). If they would not fit the heap, the commit makes them into blocks and
store files a slice at a time (`StagedWrites`). It logs the blocks in one commit, and then ingests the files at one instant. So it is all or nothing both after a crash and to readers, and no format changes.

**What is left.** The *packed* blocks are one commit of the log, which is written, and recovered, from the heap. A request still gets 413 if they exceed the `REPLACED` share, 255 MB by default. That takes names which do not pack, since those that records share are stored once a block.
So does one edit that names fields with 16 million conflicting values in one record.

Seven ways to mend the first were weighed, and none was kept. The refusal changes nothing, and the client can send smaller requests or `merge=latest`, while each of these risks more. Only the first was run. The last two were weighed once follow-ups and copies had been built for other bugs.

| way | why it lost |
|---|---|
| Lift the limit. | With the script's heap of 256 MB, the put was then saved, and survived a kill, with 60 and 120 MB of names. With 240 MB the depot ran out of memory and exited, in place of the 413. That only moves the limit, and makes it fatal. |
| Stream the commit from a scratch file. | Writing is the easy part. A start holds all of a commit's frames until its mark (`CommitFile.replay`), and writes a last commit with no receipt again from one array. Salvage and repacking hold a whole segment. All would have to stream, and an earlier release, whose own do not, could then not start on that folder. |
| Log the lists in several commits, and the new values last. | A crash between two would leave values removed by a request that was never saved. |
| Name the fields that stay, in place of those that go. | That is a new kind of tombstone, in blocks, stores and snapshots. Every replica of an earlier release would stop at that write, and at all that follow it. |
| Ingest first, and raise the log's cutoff, as for a snapshot. | One request would cost every replica in the fleet a snapshot. |
| Save the new values at once, and remove the old ones by [follow-ups](W34-delete-during-a-store-refill-is-undone.md). | Readers and peers would see a confirmed put beside the fields that it removed, and for good if its replica were lost. That is a wrong answer in place of a refusal. |
| Remove each clock's values with one tombstone, and [copy](L29-imported-salvage-undoes-a-later-write.md) the few that must stay. | A copy has another tag. Whoever rejects or deletes that value elsewhere meanwhile would name the original, and the copy would bring it back. |

## Test

`TooMuchToReplaceIT` demanded the 413. It now demands that the batch is saved, is seen by an index, and survives a kill. `MergeModelTest.soTheyDoWhenWritesAreDrafted…` holds drafts in shares against the model.
`simulate --store` shrinks the thresholds, so that its runs draft and stage under every fault, and `CheckedDraft` checks each.
`batch-of-small-puts-is-refused-with-room` passes. So did its batch with the depot killed in the middle, which left none of it. Trains of 0b2edc2 and 85565ec then took it, and 0b2edc2 read the same digest from the depot's folder.

## Attack

`simulate --store` (seed 7500027, at 3ba6a307) found a draft that was logged on a nearly full disk, and then waited for room to be shown. A draft now gets 507 unless a megabyte is left beside its blocks. It waits only if something else takes that.

`simulate --store` (seed 7015, at 16fbdca2) found a stamp that was six steps too high. A draft that was refused while it was staged had used up stamps in a record that was far ahead. No write was ranked wrongly, but the audit knows each stamp exactly, so a failed draft now gives them back (`LiveValueCacheTest.aDraftThatIsRefused…`, which fails without that). That seed then ran clean.

A later attack: As for C28, in the same run. Drafts against disputed tags, a clean stop and a change of clock were only read, and nothing was found.

A later attack: A staged batch of 1,500 puts met kills before and after its commit, a clean stop, a full disk at three steps, and an I/O error. An indexed count saw all of it or none, its key saved it once, and the train agreed. Nothing was found.
That a refused draft gives back its stamps was attacked too. A staged batch got 507 nine times beside four other writers. No refused batch was shown, each later write won, and three replicas agreed.


## Cost

Only for requests that used to be refused: other writes wait while the blocks and files are made, the store is flushed, and the indexes on those collections are built again. The lists take scratch space, about 20 bytes more than each name.
