# S15. One clock that is defined twice parts two depots for good

Status: mended

Scripts: none. `StolenTrainTest` and `StolenKeyTest` hold it.

The scripts for the parts that are mended are not kept in the project: `one-clock-defined-twice-parts-two-depots`.

Found by: a review of the fields of the link messages.

## How it showed

Found by going through the fields of the link messages. A stolen train gave two depots the same made-up clock under two writers' names, and one of them a clock that descends from it.
The other dropped the link with "a clock's parent is unknown" at every attempt. Thirty seconds after the revocation it still lacked its fellow's later write.

## Cause

A clock's id is random, so nothing ties it to its writer and parents, and a second definition was refused. `Ancestry` and an unfinished snapshot could plant the first with no write at all.
If the two differ in their parents, one map also stands for different writes at the two ends, so a source leaves out writes that the requester lacks.

## Mend

Each replica keeps a definition of its own, and all that is asked of it is that it holds the parents of what it holds.

- A block is logged with the local definitions (`Openings`). A new clock loses any parent that is another writer's here.
- A snapshot's map gains the parents that its source gives such a clock (`SnapshotClocks`), so that it means the same at both ends.
- A planted clock, of which no write is held, loses its parents when a peer defines it otherwise. `Ancestry` plants nothing any more.
- Peers compare fingerprints of their heads, and a requester can say what it lacks whatever its map seems to say (`DefinitionExchange`). [The protocol](../protocol-in-detail.md#clocks-that-are-defined-twice) has the steps.

| what lost | why |
|---|---|
| Ids that are hashes of definitions | An id has 64 bits, so a thief finds two definitions with one id in 2^32 tries. And earlier releases' random ids must be taken anyway. |
| One definition wins everywhere | A thief could then redefine any honest clock, and every saved map that has it. |

**Still open.** The writer's name in such a clock's tags can differ between replicas, and so then do their exports and digests, until those records are overwritten (`one-clock-has-two-names`).
Two fixes were built, and each made that script pass. Neither was kept.

- **The least name wins.** Peers told each other their heads' names, and each showed the least that it had heard. A thief who gave one depot an honest clock under the name `a` then changed that clock's tags at its own writer, from `depot-1:…` to `a:…`, for writes before and after.
  Any other order of names has the same fault, and earlier releases would keep the old name, so a mixed fleet's digests would differ for honest records. `DefinedTwiceTest.anHonestClockKeepsItsName…` is the case that broke it.
- **The digest leaves names out.** `OldFoldersTest` then failed, since every digest changes, and the owner has promised that digests do not change between versions. The exports would differ in any case.

The two depots hold the same evidence, each a definition from a member, so no rule can prefer an honest writer's name to a thief's. That takes definitions that their writers sign. Two ways round it were weighed, and neither was built:
a neutral name for such a clock needs every replica to learn and keep which they are, and lets a thief change the tags of any honest clock; and a depot that writes that clock's writes again under its own would, for an honest clock, undo deletes that it has yet to see.
Both cost more than the bug, in which every value is the same everywhere, and writing the thief's records again or deleting them ends it.
A fingerprint has 64 bits too, and `Ancestors` names at most 20,000 writes, so a thief who works for it can hide a difference until a block or a snapshot runs into it. It can hide as much by giving two depots different writes under one tag. No mend was tried for that.

## Test

`DefinedTwiceTest` has five ways of doing it, most both by delta and by snapshot, with a restart and a new train afterwards. Nine of its ten cases fail without the mend. `one-clock-defined-twice-parts-two-depots` passes.

## Attack

Of five fleets with random definitions, one stalled: a depot went on from a snapshot that the thief had left half sent. A transfer that a caller has added to is now thrown away at a revocation (across a restart too, since [S24](S24-thiefs-leavings-outlast-its-revocation.md)),
and a depot has each piece define its own clocks. A late `Ancestry` also ended honest links, and no longer does.
`AbsentPeerDepotTest.whatARevokedTrainHadSent…`, `aDepotHasEachPiece…` and `DefinedTwiceTest.aLinkOutlivesALacking…` each failed with its own mend taken out. The first two check what the depot does, and do not stage the stall itself.

A later attack: Twelve random cases gave up to eight clocks other writers and parents at each of two depots, some with planted clocks and cut logs, and then a restart and a wiped train. One left a depot stuck for good on the thief's unfinished snapshot, and showed honest depots dropping their link for a late `Ancestry`; that case passes since its mend. The new `Lacking` also let one message hang a depot (see S20). Names in tags were not compared.

A later attack: Only read, against disputed tags, set-aside logs and snapshots. Nothing was found.

## Cost

Three messages in version 5. Depots send each other 16 bytes for each head seven times in a link's first ten minutes, and then every ten. The lineage takes 8 more bytes for each clock, and a hash of each at every start.
A source asks again about unknown clocks on each link. An earlier release cannot open a folder in which a planted clock has lost its parents, and stays parted as before.

## With roles and signatures

At feature level 1 [a train may open a clock only under its own name](../signatures.md), and the script's write was refused. Below that level the case is part of S1.
