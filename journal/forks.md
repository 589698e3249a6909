# Forks in place of disputes

## The problem

A tag can come to name two writes in two ways: a thief forges it, or a machine is reverted together with its memory and uses it
again. Release 0.3.0 met both with [disputes](disputed-tags.md). Since it could not tell a thief's claim from a disk that
was rolled back, it guessed from what had left the disk and who had been revoked since. That took a saved account of every write
that was handed out, a seal file for full disks, and ten classes. Each wrong guess either lost a write or brought a deleted record back.

Signatures now keep a thief from claiming another writer's tags. So only the reverted machine is left, and nothing depends on revocations.

## What was chosen

The writer compares before it believes a peer's map, and reissues what differs. It keeps no account on disk of what it has
sent. It saves only which forks it has reissued, and whether it must replace its store.

## Where this departs from the design, and why

**Both branches are copied.** The design had the writer copy only its own branch, and had it and "any neighbour that applied
the fork" refill from a snapshot. But such a neighbour cannot know that it is one. It may have released its parcels on its depot's word
before the copies come, and the same goes for a reverted depot's trains. Copies of the first branch reach all of them as ordinary
writes, and the peer has to read those writes for the comparison anyway. So a store is replaced only when the peer's log no longer has them, or
when a patch that sets no value would leave a trace.

**No running hash is published.** A depot would have to save one for each clock, and pass it round. It would decide one more case: a
writer that restarted after its revert, made more writes than it lost, and was reverted by more than `--reclaim-after`. It would still not say where the
branches part. Within `--reclaim-after` the depot's records already answer, and a writer that is still running knows which ticks it never sent.
Parcels carry the hashes, so this can be added.

**The new clock's id is random.** The design derived it from the first differing hash, so that a repeat would be harmless. But a copy
has only what still stands of its original, which changes with time, so one id could come to name two sets of copies. A repeat is harmless
anyway: the first copy has done away with the original, so nothing is left to copy.

**All the overlapping writes are compared.** I first thought that the last few would do, since branches never rejoin. That was wrong.
A neighbour can deliver the end of the second branch to a depot that holds the start of the first, and the last writes then match.

## A fork and a damaged disk together

A replica that has lost its store has its own writes only as parked parcels. A refill can bring the first branch under their tags, and
they would be released as held. No comparison can help at that point, since copies cannot be written while the replica is blind.
So the outbox keeps its own parcels until the refill has ended, and `ShadowedWrites` then holds each against the store. That needs nothing of a peer.

## Reverting a simulated machine

A Java heap cannot be copied. I considered a hook by which a second process goes on with another's clock, which would have put a way to
reuse tags into the shipped code. A replica is deterministic, though, so `Revert` starts it again from the same disk, seed and wall time, and
repeats the writes from before the snapshot. Those come out the same, stamp and all.

The random fault keeps to what the failure model covers: the first branch reaches every depot before the second begins. Forked writes
go to records of their own, since the ledger's fold knows one write for each tag. Contended records are left to the server's `ReusedTagsTest`.

## What is left

All by reading, except the first.

- A writer that is reverted by more than `--reclaim-after`, and restarts before it links, loses writes ([L17](bugs/L17-reverted-machine-reuses-tags.md)). The design kept them in `salvage/`, and that was not built.
- Branches that reach depots which cannot hear each other stay different, and so does a neighbour that took the second once the first had left the depot's log.
- A depot that dials nobody does not replace its store on a caller's word.
- A patch that sets no value is mended by a new store on the writer only. A neighbour that took it can keep `{}` after a delete.
- A writer that must replace its store says `current` until it does, without the first branch.
- A refilled replica says `current` a moment before it has written its shadowed writes again.
