# L32. A store that was set aside is deleted on a damaged peer's word

Status: mended

Found by: the tester of the core.

Scripts: `store-is-deleted-on-a-damaged-peers-word`

## How it showed

A train set its store aside for a bad MANIFEST. Its tables were sound, but took the room that a new store needed. A second after it linked to a depot that had said that its own store was damaged, it deleted them. The records in the depot's bad block were then on no disk.

## Cause

Making room went by the peer's map alone. So did the deleting of set-aside segments. A map says what was saved, and not what can still be read.

## Mend

Both now count only a peer that has not said `StoreUnsound`, has been heard for 3 s since its link came up, and is still being heard (`LinkManager.heldByPeers`).

## Test

`StoreReplacementTest.noCopyIsDeletedOnTheWordOfAPeerWhoseStoreIsDamaged` failed without the mend. The script passes.

## Attack

None yet.

## Cost

Room is made 3 s later. Beside a damaged depot the train stays `restoring`, as it would have anyway.
A peer that has yet to find its own damage still passes for sound. It would find that only by sending the snapshot, for which there is no room until the old store has gone.
