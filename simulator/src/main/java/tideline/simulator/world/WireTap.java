package tideline.simulator.world;

import java.util.Set;
import java.util.function.BooleanSupplier;
import tideline.clock.TickRanges;
import tideline.clock.Verdict;
import tideline.record.block.Block;
import tideline.record.block.HeaderCoder;
import tideline.simulator.audit.PeerClaims;
import tideline.simulator.audit.TappedMessage;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.MilestoneCounts;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage;
import tideline.sync.wire.Upstream;

/**
 * Reads all that passes one end of a connection. It holds what that replica serves against what the requester really
 * held, and passes on what the replica is told to its {@link PeerClaims}.
 */
final class WireTap {
    private final Fleet fleet;
    private final Ledger ledger;
    private final MilestoneCounts milestones;
    private final boolean isOnTrain;
    private final boolean isToTrain;
    private final boolean isOnScopedTrain;
    private final boolean isToScopedTrain;
    private final boolean hasEndWithoutDepot;
    private final String name;

    private final SimulatedProcess process;
    private final WriteSet ofRetiredDisks;
    private final String peerName;
    private final PeerClaims claims;

    /** Codecs remember maps in both directions, so this one is put through all that the peer's is. */
    private final Codec peersCodec = new Codec();

    private HeaderCoder sentHeaders = new HeaderCoder();
    private WriteSet requesterHolds = WriteSet.EMPTY;

    /** What both held at the verdict, and all that the stream has carried since. Later writes may cross on the way. */
    private WriteSet shared = WriteSet.EMPTY;

    WireTap(Fleet fleet, SimulatedProcess process, Machine machine, Machine peer) {
        this.fleet = fleet;
        this.ledger = fleet.ledger();
        this.milestones = fleet.milestones();
        this.isOnTrain = machine.settings().role() == Role.TRAIN;
        this.isToTrain = peer.settings().role() == Role.TRAIN;
        this.isOnScopedTrain = machine.isScoped();
        this.isToScopedTrain = peer.isScoped();
        this.name = machine.settings().name();

        this.process = process;
        this.ofRetiredDisks = isToTrain ? fleet.writesBeforeRetirementOf(name) : WriteSet.EMPTY;
        this.hasEndWithoutDepot =
                machine.settings().peers().isEmpty() || peer.settings().peers().isEmpty();
        this.peerName = peer.settings().name();
        this.claims =
                process.stateAudit().listenTo(peerName, peer.settings().role(), mayHaveLapsed(fleet, peer), peer::held);
    }

    TappedMessage sent(byte[] frame) {
        Message message = peersCodec.decode(frame);
        if (isOnScopedTrain) {
            checkFromScopedTrain(message);
        }
        claims.said(message);
        claims.delays().said(message, fleet.nowMillis());
        switch (message) {
            case Message.VerdictReply reply -> {
                checkVerdict(reply.verdict());
                sentHeaders = new HeaderCoder();
            }
            case Message.Writes writes ->
                sentHeaders.restore(writes.blocks()).stream().map(Block::parse).forEach(this::noteSent);
            case Message.Offer _ ->
                Violation.unless(
                        !(isOnTrain && isToTrain) || hasEndWithoutDepot,
                        "neighbours that both list depots swap a snapshot");
            case Message.EstimateWanted _ ->
                Violation.unless(!(isOnTrain && isToTrain), "neighbours speak of compacting");
            case Message.Resume resume ->
                Violation.unless(!(isOnTrain && isToTrain && resume.compacted()), "neighbours speak of compacting");
            case Message.TreePlace place
            when place.offered() instanceof Upstream upstream ->
                Violation.unless(
                        Set.copyOf(upstream.path()).size() == upstream.path().size(),
                        "a train follows itself: %s",
                        upstream);
            case Message.MapAnnouncement map
            when !map.restoring() -> {
                process.stateAudit().noteShown(process.store().shown().writes());
                Violation.unless(!process.stateAudit().neverRestored(), "it vouches for an empty disk");
            }
            case Message.Heartbeat heartbeat -> {
                checkUnsent(heartbeat.unsentWrites());
                return new TappedMessage(
                        message, process.storageAudit().inLog(), process.backlogOwedByOthersThan(claims), share());
            }
            default -> {}
        }
        return new TappedMessage(message, process.held(), TappedMessage.Lacked.NOTHING, WriteSet.EMPTY);
    }

    void receivedBytes(long nowMillis) {
        claims.heardBytes(nowMillis);
    }

    void received(TappedMessage tapped, long nowMillis) {
        if (tapped.message() instanceof Message.MapAnnouncement || tapped.message() instanceof Message.Request) {
            peersCodec.encode(tapped.message());
        }
        if (tapped.message() instanceof Message.Request) {
            requesterHolds = tapped.announced();
        }
        if (isToTrain && tapped.message() instanceof Message.Writes writes) {
            writes.blocks()
                    .forEach(block -> process.noteUploaded(
                            ledger.coveredBy(Block.parse(block).ranges())));
        }
        claims.heard(isToScopedTrain ? vouchingForNothing(tapped) : tapped, nowMillis);
        claims.delays().heard(tapped.message(), process.loop().nowMillis());
        if (tapped.message() instanceof Message.CommonHeads) {
            WriteSet own = ledger.writtenBy(name, tapped.announced()).minus(ofRetiredDisks);
            process.stateAudit().onLinkUp(claims, own.minus(process.held()));
            fleet.noteLinkedHolding(name, process.held());
        }
    }

    void closed() {
        claims.end();
    }

    /** From now on, whether this run of the peer may have been rightly reported as back without its writes. */
    private static BooleanSupplier mayHaveLapsed(Fleet fleet, Machine peer) {
        SimulatedProcess run = peer.isUp() ? peer.process() : null;
        int causes = peer.causesToLapse();
        return () ->
                run == null || fleet.isCloned(peer.toString()) || (run.hasEnded() && peer.causesToLapse() > causes);
    }

    /** Writes that another depot holds may have come from there first, so they are left out. */
    private WriteSet share() {
        if (!claims.carriesShares()) {
            return WriteSet.EMPTY;
        }
        return fleet.machinesThatAre(Role.DEPOT).stream()
                .filter(depot -> !(depot.isUp() && depot.process().equals(process)))
                .map(Machine::held)
                .reduce(process.shownFirstHand(), WriteSet::minus);
    }

    /** Nothing that lacks writes may leave it, and it must not pass its cover off as a copy. */
    private void checkFromScopedTrain(Message message) {
        switch (message) {
            case Message.Writes writes ->
                Violation.unless(
                        writes.blocks().stream().map(Block::parse).noneMatch(Block::isSparse),
                        "a sparse block leaves a train");
            case Message.Offer _, Message.Chunk _ -> throw new Violation("a scoped train offers a snapshot");
            case Message.MapAnnouncement map ->
                Violation.unless(map.newest().isEmpty(), "a scoped train announces its cover");
            case ParcelMessage.Offer offer ->
                milestones.countIf(!offer.parcels().isEmpty(), Milestone.PARCEL_FROM_SCOPED_TRAIN);
            case Message.VerdictReply reply ->
                milestones.countIf(reply.verdict().kind() == Verdict.Kind.BELOW_CUTOFF, Milestone.BELOW_SCOPED_CUTOFF);
            default -> {}
        }
    }

    /** A scoped train restores no depot, whatever it says of itself. */
    private static TappedMessage vouchingForNothing(TappedMessage tapped) {
        return tapped.message() instanceof Message.MapAnnouncement map
                ? new TappedMessage(
                        new Message.MapAnnouncement(map.newest(), true, map.urgent(), map.needsSnapshot()),
                        tapped.announced(),
                        tapped.lacked(),
                        tapped.share())
                : tapped;
    }

    private void checkVerdict(Verdict verdict) {
        // The log may have been truncated earlier in this very step.
        process.storageAudit().check();
        if (verdict.kind() == Verdict.Kind.BELOW_CUTOFF) {
            Violation.unless(
                    !requesterHolds.containsAll(process.storageAudit().unservable()), "a possible delta was refused");
        }
        shared = process.held().within(requesterHolds);
        int missing = process.held().minus(requesterHolds).size();
        Violation.unless(verdict.missingWrites() <= missing, "%s, but only %d are", verdict, missing);
    }

    private void checkUnsent(long said) {
        int unsent = isOnTrain ? process.saved().minus(ledger.onDepot()).size() : 0;
        Violation.unless(said >= unsent, "%d writes are said to be unsent, but no depot has %d", said, unsent);
    }

    private void noteSent(Block block) {
        checkIsMissing(block);
        if (block.isSplit()) {
            ledger.noteSentAsStored(
                    peerName, WriteSet.of(block.writes().stream().mapToInt(ledger::numberOf)));
        }
    }

    /** A depot with many trains may leave a train's own few writes in a block that they all share. */
    private void checkIsMissing(Block block) {
        TickRanges ranges = block.ranges();
        for (int i = 0; i < ranges.size(); i++) {
            WriteSet sent = ledger.coveredBy(ranges, i);
            WriteSet needless = sent.within(shared);
            WriteSet echoed =
                    needless.size() * 100 <= block.writeCount() ? ledger.writtenBy(peerName, needless) : WriteSet.EMPTY;
            ledger.requireWithin(needless, echoed, "a delta carries writes that the requester has");
            shared = shared.plus(sent);
            if (isOnTrain
                    && !isToTrain
                    && !ledger.onDepot().containsAll(sent)
                    && ledger.writtenBy(name, sent).isEmpty()) {
                milestones.count(Milestone.DELIVERED_FOR_NEIGHBOUR);
            }
        }
    }
}
