# The size of `sync`

The custody redesign was meant to leave `sync` under 28,000 lines. It has 40,191, in 375 files. A model read all of it in one
sitting, to find what could go without changing behaviour. **That came to 171 lines, so the target is missed by 12,000.**

The wrong guess was that code written side by side would be full of copies and leftovers. It has few. The lines are in separate
mechanisms, several of which answer the same question in different ways. Only changes of design remove those. The plan below
comes to about 5,000 lines, which would leave 35,000. To reach 28,000 the product would have to lose features.

## Where the lines are

Of the lines, 20,940 are statements and declarations, 5,653 are closing braces and `@Override`, 5,056 are blank, 4,600 are
comments, and 3,942 are imports and package lines.

| job | packages | lines |
|---|---|---|
| Catching up | `catchup` 1,947, `delta` 1,769, `snapshot` 2,939, `stream` 514, `uplink` 1,155 | 8,324 |
| Links, and whom to link with | `link` 3,874, `topology` 1,702, `neighbour` 612, `extension` 43 | 6,231 |
| Committing and truncating | `commit` 4,768, `retention` 726 | 5,494 |
| The replica's state | `state` 2,180, `roster` 1,376, `metadata` 1,091 | 4,647 |
| Settings, status, the host's interfaces and the wiring | `model` 1,193, `host` 1,125, `Replica` 742 | 3,060 |
| Messages | `wire` | 3,005 |
| Damage | `refill` 1,335, `scrub` 1,034 | 2,369 |
| Parcels | `parcel` 1,265, `custody` 498 | 1,763 |
| Forks | `fork` | 1,515 |
| Signatures | `trust` | 1,495 |
| The view of the fleet | `fleet` 1,193, `health` 184 | 1,377 |
| Earlier releases | `previous` 716, `migration` 195 | 911 |

Forks cost more than their row says. They have a further 1,036 lines in `commit`, 533 in `link` and 241 in `wire`, so 3,300 in all.
The redesign expected to replace 1,548 lines of disputes with less. It estimated all its additions at 4,500 lines, and forks,
signatures, parcels, the roster and the refill alone come to 9,300.

## What was removed

Each batch was run on 550 seeds before and after (300 plain, 100 with revocations and 150 with damage). The simulator's totals of
steps were identical every time.

| step | lines |
|---|---|
| Six methods that nothing called, a count of hops that nothing read, and three needless indirections | -46 |
| `GroupCommitter` had five copies of "try to log, and turn a full disk into a value" | -32 |
| The halves that the two chunk sources shared, seven copies of the constructor of `ReplicaSettings`, and small helpers for blocks | -102 |
| One class reads the metadata, in place of three, and one loop reads a whole file of frames | -16 |
| `LinkedCopies` split from `LinkManager` and `LinkedSurroundings`, and the package `neighbour` split from `topology` | +25 |
| `RevokedClaimants` became `SuspectRemovals`, its event `SuspectRemovalsParked`, and "fellow" became "peer depot" | 0 |

The shared helpers added about a dozen lines to other modules. `RevocationStoreTest` lost one assertion, which was about the
unused `isOfRemovedAuthority`. It still demands that replacing the authority revokes nobody.

## What gave nothing

- **Searching for dead code.** One script counted names in the sources, and another read the constant pools of the classes. Together
  they found those six methods. Neither finds a value that is computed, saved and never used, as in step 1 below.
- **Searching for copies.** Of 314 pairs of places with five alike lines, 295 were alike only in shape, such as lists of fields.
  The other 19 were the settings, the chunk sources and the tagged messages.
- **A `Backoff` class.** Each doubling is one line and two constants, and they start, reset and grow differently. By reading, the
  class would be longer than what it replaced. It was not built.
- **One class for small checksummed files.** They already share `ChecksummedFile`. What differs is when each is worth saving.

## The plan

The steps are ranked by gain for their risk. The savings are estimates from reading, and none has been prototyped.

| | change | lines | risk |
|---|---|---|---|
| 1 | Drop the parcels' running hash | 60 | low |
| 2 | Describe tagged messages in tables | 130 | low |
| 3 | Compare records in one way | 350 | low to medium |
| 4 | Drop link version 6 | 1,100 | low, but only in the next release |
| 5 | Give each store its own requester | 200 | medium |
| 6 | Keep the metadata and the receipts in the log module's structures | 350 | medium |
| 7 | Spread all small tables in one way | 700 | medium |
| 8 | Bind a clock's id to its parents | 350 | high |
| 9 | Handle forks in one way | 1,200 | high |
| 10 | Choose the source of a backlog in one place | 300 | high |
| 11 | Let the roster identify the fleet | 250 | high |

**1. Drop the running hash.** Every commit computes a SHA-256 of its blocks, and each parcel keeps 16 bytes of hashes in both copies
of the outbox. Fingerprints have replaced them, and no shipped code compares them. `ImpliedRemovals` only asks whether a parcel has
a hash, to tell a commit's own parcel from a rebuilt one. Keep that as a flag. This changes the parcel's format, so do it before
0.4.0 is released. `ParcelKeepingTest` has a test of the chain, which should become a test of the flag. Most of the lines are in `log`.

**2. Tables of messages.** Each of about 25 tagged messages has a `kind()` method, a `writeTo` method and, far below, a case of a
switch that repeats the number. Give each family a list of `Kind(number, class, writer, reader)`. `MessageSpecimens` pins the
bytes. `ExtensionMessage` must carry its kind as a field. The unused `VerdictReply.busy` can leave the record at the same time.

**3. One comparison of records.** The scrub (`ComparisonClient`, `ComparisonServer`, `HashedRange` and four messages) and the repair
of forks (`RepairClient`, `RepairServer`, `ComparedRange`) both hash ranges of keys against a depot's. A difference in the first
already starts the second. Make the scrub a throttled repair that reports what it finds. The repair skips records of over 4 MB,
which the scrub covers, and it sends whole buckets where writes are in flight. Measure those bytes on a busy train's link.

**4. Drop version 6.** That removes `previous`, most of `GapNews`, the messages about uploads and salvage, `Inbound`'s phase for
salvage, `Target.run`, `Forks.wantsNewStore` for old peers, most of `LevelReview`, and the parts of `FleetTracker` about earlier runs.
Release 0.4.0 must upgrade from 0.3.0 one replica at a time, so this waits for the release after it. The migrations stay.

**5. One requester.** `SpareExchange` is a second, smaller `Inbound`: it asks, follows a plan, checks claims and feeds the same
receivers, on a stream that it borrows. Extract the staging half of `Inbound` as a class that takes a `StagingTarget`, and use it
twice. That also splits the largest state machine. The two halves treat a refused claim and a silent source differently, and each
difference needs a decision.

**6. Fewer ways to survive a torn or full disk.** `MemoRoom` and the outbox's `Root` both overwrite two reserved halves in turn.
`ReceiptFile` and the log's `CommitFile` both keep a copy of the last sector. The metadata must not share the outbox's root, since
it has to outlive the loss of the outbox. It can be a second `Root` in files of its own, though. Count the fsyncs of a keyed write
before and after. `Marks`, `SpareFiles` and `MarkedBacklogs` stay, because a full file system that copies on write refuses overwrites.

**7. One way to spread a table.** The roster, depots' reports, health, fingerprints, answers to roll calls and holds on reclaiming
each number their changes, remember what each link was told, pace themselves and bound their size. Write that once, over entries
that merge in any order. Then make a sighting an entry that its depot signs. `ReportExchange`, `ReportFile`, the inheritance between
runs and the refetching after a revocation would go. The risk is that "in reach" comes from the reports and decides states. Traffic
must be measured at 2,400 members. Version 6 needs the old reports, so this follows step 4.

**8. Bind parents into a clock's id.** An id binds only its writer, so a thief can define one clock in two ways. `DefinitionExchange`,
its three messages, `Openings` and half of `MapFootnotes` exist to survive that. A hash of the parents would make it a malformed
block. But 64 bits are too few against a thief who searches for a collision, and old clocks stay unbound. It needs wider ids, so do
it only together with another change to the format of blocks.

**9. One way to handle a fork.** There are five ways to find one: hashes of logged writes, probes of records, fingerprints, samples
of carried parcels, and `ShadowedWrites`. There are three cures: copying from the log, repairing records, and replacing the store.
Keep fingerprints and "this peer holds tags that never left this disk" as the triggers, and the repair of records as the only cure.
`ForkCheck`, `ForkWitness`, `ProbedWrites`, `CarriedSample`, most of `ForkCopies` and a third of `Confirmations` would go. The repair
reads the whole store, so it must first learn to compare only the keys in the outbox, or an ordinary lost acknowledgement would
cost a scan. Each of today's ways was added for a lost write. Build it beside the old code, and delete that only when every fork
test and thousands of seeds with reverts pass.

**10. One chooser of sources.** `CatchUpPermit`, `PermitClaim`, `SourceProgress`, `SnapshotAcceptance`, the grafts of `DepotTree` and
the delay in `ShownMaps` each decide, by timers of their own, which peer may send a backlog. One class could rank the offers. The
risk is in the timing of 700 returning trains, which only the rig shows.

**11. One identity.** `FleetMembership`, `MembershipExchange` and `Membership` know a fleet by hashes of its depots' settings. They
are older than `--new-fleet`, which could now mint an id for the roster to carry. Today a fleet that is wiped and founded again is
still known to its old trains, and an id would lose that. It also changes the greeting.

## Moves that remove nothing, and are still due

The fork code was being fixed while this was written, so it is still in three packages. Packages may not form a cycle, and `commit`
and `Session` both call it, so it needs three layers:

- `fork/reissue`, below `commit`: `Fork`, `Forks`, `ForkCopies`, `ForkEvidence`, `ShadowedWrites`, `RecordProbe` and `RecordOutlines`.
  `TickSpan` then goes to `custody`.
- `fork/check`, below `link`: `ForkCheck`, `ForkWitness` and `ProbedWrites`.
- `fork/repair`, above `link`: today's `fork`.

`OutboxWriter`, `OutboxRebuild` and `OutboxUpkeep` belong in `custody`. `Confirmations` has three jobs: it records which own writes
peers hold, it records which have yet to be compared, and it hands out `unsettled()`, `parked()` and `forks()`. `Replica` has gained
the logic of `accept-loss`, which wants a class of its own.
