package tideline.sync.trust;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.log.outbox.Parcel;
import tideline.sync.delta.BlockChecks.CheckedBlock;
import tideline.sync.delta.Claim;
import tideline.sync.delta.SealedOrder;
import tideline.sync.host.Environment;
import tideline.sync.host.Signatures.Holder;

/**
 * Judges the writes that one train sends and that no depot has sealed. Each needs its writer's word, and may remove
 * another writer's values only once those have arrived. A thief could otherwise name ticks that an offline train has yet
 * to use, and so remove what that train saves later. Any sealed write that it carries also waits for its seal's needs. On the loop.
 */
final class WriteCheck {
    private final Environment env;
    private final Holder train;
    private final ConcurrentClocks concurrent;
    private final OwnClocks ownClocks;
    private final PeersBaseMaps bases;

    /** @param train as its link shows it */
    WriteCheck(Trust trust, Holder train, PeersBaseMaps bases) {
        this.bases = bases;
        this.env = trust.env();
        this.train = train;
        this.concurrent = trust.concurrentClocks();
        ownClocks = new OwnClocks(trust);
    }

    /** Whether the train has itself written where only depots may, or sends what its grant forbids with nobody else's seal. No replica takes that, whatever else it takes on trust. */
    boolean oversteps(CheckedBlock block) {
        return block.claims().stream()
                .anyMatch(claim -> (claim.isForDepotsOnly() && isBy(train, claim))
                        || (claim.isOutsideGrant()
                                && claim.signers().stream()
                                        .noneMatch(other -> isBy(other, claim) && !isBy(train, claim))));
    }

    /** @param earlier the stream's blocks so far, which may not have reached the log yet */
    boolean allowsInStream(CheckedBlock block, CausalContext earlier) {
        TickRanges ranges = block.block().ranges();
        // What is held already is cut out as the block is logged.
        List<Claim> fresh = block.claims().stream()
                .filter(claim -> !env.logged().covers(claim.last()))
                .toList();
        return unmetNeeds(block, earlier).filter(ClockMap::isEmpty).isPresent()
                && fresh.stream()
                        .allMatch(claim -> writerOf(claim, null).orElse(null) instanceof Holder writer
                                && othersAmong(claim.removes(), writer, ranges, earlier)
                                        .isEmpty())
                && hasRoomFor(fresh, ranges);
    }

    /**
     * The parcel as it must be parked, if it may be. It gains the needs that its seals and removals imply. A write that is held here needs
     * its proof too, since the parcel may be passed on.
     *
     * @param signer whose good signature the whole parcel has, if anybody's
     * @param known writes beyond the log that are known to exist, to which the parcel's are added
     */
    Optional<Parcel> toPark(Parcel parcel, List<CheckedBlock> blocks, @Nullable Holder signer, CausalContext known) {
        if (signer != null && signer.isDepot()) {
            blocks.forEach(block -> known.add(block.block().ranges()));
            return Optional.of(parcel.withClaimants(List.of()));
        }
        CausalContext within = CausalContext.ofTicks(ClockMap.EMPTY);
        List<Tag> awaited = new ArrayList<>();
        List<Parcel.Claimant> claimants = new ArrayList<>();
        for (CheckedBlock block : blocks) {
            TickRanges ranges = block.block().ranges();
            // A blind parcel is signed together with its needs.
            if (!parcel.isBlind()) {
                if (!(unmetNeeds(block, within).orElse(null) instanceof ClockMap unmet)) {
                    return Optional.empty();
                }
                awaited.addAll(unmet.notPlainlyIn(parcel.needs()).heads());
            }
            for (Claim claim : block.claims()) {
                if (!(writerOf(claim, signer).orElse(null) instanceof Holder writer)) {
                    return Optional.empty();
                }
                ClockMap removed = othersAmong(claim.removes(), writer, ranges, within);
                awaited.addAll(removed.heads());
                var claimant = new Parcel.Claimant(writer.signer().name(), writer.certificate());
                if (!known.covers(removed)
                        || (parcel.isBlind()
                                && !othersAmong(parcel.needs(), writer, ranges, known)
                                        .isEmpty())
                        || parcel.claimants().contains(claimant)) {
                    claimants.add(claimant);
                }
            }
            if (!hasRoomFor(block.claims(), ranges) || (parcel.isBlind() && !speaksForBlind(signer, ranges))) {
                return Optional.empty();
            }
            within.add(ranges);
        }
        blocks.forEach(block -> known.add(block.block().ranges()));
        CausalContext needed = env.causalContext(awaited.isEmpty() ? ClockMap.EMPTY : parcel.needs());
        return Optional.of(parcel.alsoNeeding(ClockMap.of(awaited).where(tag -> !needed.covers(tag)))
                .withClaimants(claimants.stream().distinct().toList()));
    }

    /**
     * Those writes in the map of a snapshot that nobody has signed for. Its unsettled writes have come ahead of it as parcels.
     * A snapshot can erase any record, so it is all unsigned unless this replica lacks a write that a depot knew to be settled.
     */
    ClockMap unsignedInSnapshot(ClockMap claimed, SignedMaps byDepots) {
        return env.logged().covers(byDepots.settled()) ? claimed : unsignedBeyondLog(claimed, byDepots);
    }

    /** For a snapshot that is known to be needed. */
    ClockMap unsignedBeyondLog(ClockMap claimed, SignedMaps byDepots) {
        ClockMap lacking = claimed.where(head -> !env.logged().covers(head));
        ClockMap unsigned = lacking.notPlainlyIn(byDepots.covered())
                .notPlainlyIn(env.outbox().lastTags());
        return unsigned.size() > ConcurrentClocks.MOST_FROM_A_TRAIN
                ? unsigned
                : unsigned.where(head -> !ownClocks.isOwn(train.signer().name(), head.clock(), null));
    }

    /** What the block's seals put before it, and has yet to come. Empty if a base map is missing, so that nobody can tell. */
    private Optional<ClockMap> unmetNeeds(CheckedBlock block, CausalContext earlier) {
        ClockMap unmet = ClockMap.EMPTY;
        for (SealedOrder order : block.orders()) {
            if (carriesAnyOf(order.signed(), block.block().ranges())) {
                ClockMap base = order.needs().baseId() instanceof UUID id ? bases.unloggedOf(id) : ClockMap.EMPTY;
                if (base == null) {
                    return Optional.empty();
                }
                unmet = unmet.union(order.causes(base)
                        .where(tag -> !earlier.covers(tag) && !env.logged().covers(tag)));
            }
        }
        return Optional.of(unmet);
    }

    /** Whether the block brings any of those writes, other than as their author. */
    private boolean carriesAnyOf(TickRanges signed, TickRanges block) {
        return block.lastTags().stream()
                .anyMatch(last -> signed.indexOf(last.clock()) >= 0
                        && !env.logged().covers(last)
                        && !(env.isDepot()
                                && Clock.isBound(last.clock(), train.signer().name())));
    }

    /** @param parcelsSigner counts only if its grant is of everything, since nobody has checked the writes against it */
    private Optional<Holder> writerOf(Claim claim, @Nullable Holder parcelsSigner) {
        return Stream.of(
                        directAuthor(),
                        claim.signers().stream(),
                        Stream.ofNullable(parcelsSigner)
                                .filter(holder -> holder.signer().grant().isAll()))
                .flatMap(each -> each)
                .filter(holder -> !claim.isForDepotsOnly() && isBy(holder, claim))
                .findFirst();
    }

    /** A neighbour's link will not do even for its own writes, since this train could not then prove them to a depot. */
    private Stream<Holder> directAuthor() {
        return env.isDepot() ? Stream.of(train) : Stream.empty();
    }

    /** A blind parcel has a single clock. */
    private boolean speaksForBlind(@Nullable Holder signer, TickRanges ranges) {
        return Stream.concat(directAuthor(), Stream.ofNullable(signer))
                .anyMatch(holder ->
                        holder.isDepot() || ownClocks.isOwn(holder.signer().name(), ranges.clock(0), null));
    }

    private boolean isBy(Holder holder, Claim claim) {
        return ownClocks.isOwn(holder.signer().name(), claim.last().clock(), claim.opening());
    }

    /**
     * Those tags that are not in the log, in the block or before it. A writer's own are left out: the copy of a lost or forked
     * write removes its original, which no other replica may have.
     */
    private ClockMap othersAmong(ClockMap tags, Holder writer, TickRanges block, CausalContext before) {
        return tags.where(tag -> {
            int span = block.indexOf(tag.clock());
            return !env.logged().covers(tag)
                    && !before.covers(tag)
                    && (span < 0 || block.lastTick(span) < tag.tick())
                    && !ownClocks.isOwn(writer.signer().name(), tag.clock(), null);
        });
    }

    private boolean hasRoomFor(List<Claim> claims, TickRanges ranges) {
        List<Tag> own = claims.stream()
                .filter(claim -> !env.logged().covers(claim.last()) && isBy(train, claim))
                .map(Claim::last)
                .toList();
        return own.isEmpty() || concurrent.allow(train.signer().name(), ranges, ClockMap.of(own));
    }
}
