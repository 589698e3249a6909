# L32. A store that was set aside is deleted on a damaged peer's word

Status: mended

Found by: the tester of the core. The holes in the first two mends, by an attacker and by the developer.

Scripts: `store-is-deleted-on-a-damaged-peers-word`, `store-is-deleted-before-the-depot-meets-its-bad-block`, `store-is-deleted-before-a-long-scan-ends`

## How it showed

A train set its store aside for a bad MANIFEST. Its tables were sound, but took the room that a new store needed. A second after it linked to a depot whose own store was damaged, it deleted them. The records in the depot's bad block were then on no disk.

## Cause

Making room went by the peer's map alone. So did the deleting of set-aside segments. A map says what was saved, and not what can still be read.

## Mend

**A copy is deleted for room only once a peer that holds its writes has read its whole store, after being asked to.** The replica sends `CheckStore` to each such peer (`LinkManager.checkHolders`).
The peer applies what it has logged, reads every record and then every table as fast as it can (`StoreCheck`), and answers `StoreChecked`. If it meets damage it says `StoreUnsound` instead, and the copy stays. An answer counts for a minute, and only while its peer is being heard.
One reading serves all who had asked before it began. It goes on if the link drops, and its answer is kept for ten minutes, or a train between tunnels would never get one.

Two earlier mends guessed at the same thing, and have been taken out:

| the peer's word counted | what was wrong |
|---|---|
| 3 s after the link came up, unless it had said `StoreUnsound` | It found its damage only some seconds into its scan. |
| once it had offered its log or ended a scan, or else after 40 s on a full disk | A peer that is short of room scans in pieces, and had not reached the block. Segments did not wait even for that. |

The replica could also have left all such deleting to an operator. But a train whose store takes between a third and a half of its disk would then need one for every bad block, and that person would need the same check.

## Test

`StoreReplacementTest.notEvenOnceTheDiskIsFull`, `norOnAReadingOfLongAgo` and `aReadingCountsThoughTheLinkHasDroppedMeanwhile` failed on the second mend, and `noCopyIsDeletedOnTheWord…` and `norOnThatOfOneWhichHasYetToRead…` on what came before it.
The three scripts pass, and so does `coach-with-a-half-full-disk-is-never-refilled`.

## Attack

An attacker found the hole in the first mend. That attacker also found that a train which lists no depot gave its store up on its parent's word, but never deleted it on that word. One list of peers now serves for both, and neighbours tell each other of damage.

An attack on the third mend found **lost data**, `store-is-deleted-on-a-reading-from-the-block-cache`: RocksDB's own cache answered for a block that had gone bad on the disk, and the peer then restarted. Each table's checksums are now checked too, past that cache (`Store.fileChecks`).
`StoreDamageTest.aCheckOfTheFilesFinds…` shows the damage that a read misses, and the script passes.

That check caused a regression, which a tester found (`bad-footer-at-a-depot-stops-a-refill`). It opens each table afresh, so a bad footer, which a running depot has in memory and in `ends/`, counted as lasting damage. The depot never answered, and a crowded train stayed `restoring` until the depot was restarted.
The check now puts the end back as a start does (`TableEnds.restore`), and then reads the table through again. With no sound copy, or with bad rows too, it still reports damage.
`StoreDamageTest.aCheckOfTheFilesPutsBackTheEndOfATable` and `aCheckOfTheFilesPutsBackATablesEndButFailsIfItsRowsAreDamagedToo` failed without this. Both scripts pass. Nobody else has attacked it.

In the attack on the third mend, with stores of 60 MB, a copy was kept beside a bad part of an 11 MB record. A train and a coach were refilled over links that dropped every 5 s, and so was a depot by one train, within 40 s.
Beside a depot with no free byte a train was not refilled in 75 s, on either build, and it now deletes its old tables there, where it used to keep them. The deleting of segments was not attacked.

128 checks of the tables during a million writes, with compaction, reported no false damage. The footer that is put back was attacked too, and what it leaves is [C57](C57-unreadable-footer-at-a-depot-stops-a-refill.md).

## Cost

Two new messages, of version 6. Room is made later by the time that a peer takes to read its store twice, which is not throttled, and the first part of the snapshot may be fetched twice. A depot that needs the room asks every linked replica that holds its writes.
**A peer of an earlier release never answers,** so beside only such peers a replica with no room for two stores stays `restoring` until one is upgraded, or [an operator makes room](../../docs/runbook.md#when-something-is-wrong).

The reading does not go past the operating system's cache, and a block can go bad after it. Either is then the failure of a disk that was known to hold the only copy, as after any handing over.
