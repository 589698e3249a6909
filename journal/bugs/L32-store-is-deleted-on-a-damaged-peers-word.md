# L32. A store that was set aside is deleted on a damaged peer's word

Status: partly mended

Found by: the tester of the core.

Scripts: `store-is-deleted-before-a-long-scan-ends`

The scripts for the parts that are mended are not kept in the project: `store-is-deleted-on-a-damaged-peers-word`.

## How it showed

A train set its store aside for a bad MANIFEST. Its tables were sound, but took the room that a new store needed. A second after it linked to a depot that had said that its own store was damaged, it deleted them. The records in the depot's bad block were then on no disk.

## Cause

Making room went by the peer's map alone. So did the deleting of set-aside segments. A map says what was saved, and not what can still be read.

## Mend

Both now count only a peer that has not said `StoreUnsound`, has been heard for 3 s since its link came up, and is still being heard (`LinkManager.heldByPeers`).

## Test

`StoreReplacementTest.noCopyIsDeletedOnTheWordOfAPeerWhoseStoreIsDamaged` failed without the mend. The script passes.

## Attack

An attacker found two holes.

- `store-is-deleted-before-the-depot-meets-its-bad-block`: the peer found its damage only some seconds into its scan. A store is now kept until the peer has offered its log or has ended a scan, or else until the snapshot has run out of room and the link is 40 s old.
  `StoreReplacementTest.norOnThatOfOneWhichHasYetToRead…` failed without that, and the script passes.
- `coach-with-a-half-full-disk-is-never-refilled`: a train that lists no depot gave its store up on its parent's word, but never deleted it on that word. One list of peers now serves for both, and neighbours tell each other of damage. The script passes.

## Cost

Room is made 3 to 40 s later, and the first part of the snapshot may be fetched twice. Beside a damaged depot the train stays `restoring`, as it would have anyway. Neighbours now send `StoreUnsound`.

## What is left

If the train runs out of room before the peer's scan has reached a bad block that nobody has met, the old store is still deleted, and with it the last sound copy of that block. That takes a peer which scans in pieces for lack of room, or a link that is faster than the scan.
Waiting for the scan's end in every case is not enough by itself: a source gives up a scan half a minute after its taker has left, so the train would never be refilled. It was not tried.
Left to try is a request that the peer read its whole store first, or deleting the old tables one by one as their keys arrive.
