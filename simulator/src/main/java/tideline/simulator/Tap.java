package tideline.simulator;

import java.util.Set;
import java.util.stream.LongStream;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.clock.Verdict;
import tideline.record.block.Block;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;
import tideline.sync.wire.Upstream;

/**
 * Reads all that passes one end of a connection. It holds what that replica serves against what the requester really
 * held, and passes on what the replica is told to its {@link Hearsay}.
 */
final class Tap {
    /**
     * A message, and the truth about its sender when it left.
     *
     * @param announced what its map, or else its log, held
     * @param lacked a backlog that it was owed by a third depot
     */
    record Overheard(Message message, WriteSet announced, WriteSet lacked) {}

    private final Ledger ledger;
    private final Tally tally;
    private final boolean isOnTrain;
    private final boolean isToTrain;
    private final String name;
    private final SimulatedProcess process;
    private final String peerName;
    private final Hearsay hearsay;

    /** Codecs remember maps in both directions, so this one is put through all that the peer's is. */
    private final Codec peersCodec = new Codec();

    private WriteSet requesterHolds = WriteSet.EMPTY;

    /** What both held at the verdict, and all that the stream has carried since. Later writes may cross on the way. */
    private WriteSet shared = WriteSet.EMPTY;

    Tap(Fleet fleet, SimulatedProcess process, Machine machine, Machine peer) {
        this.ledger = fleet.ledger();
        this.tally = fleet.tally();
        this.isOnTrain = machine.settings().role() == Role.TRAIN;
        this.isToTrain = peer.settings().role() == Role.TRAIN;
        this.name = machine.settings().name();
        this.process = process;
        this.peerName = peer.settings().name();
        this.hearsay = process.stateAudit().listenTo(peer.settings().role());
    }

    Overheard sent(byte[] frame) {
        Message message = peersCodec.decode(frame);
        hearsay.said(message);
        switch (message) {
            case Message.VerdictReply reply -> checkVerdict(reply.verdict());
            case Message.Writes writes -> writes.blocks().forEach(block -> checkIsMissing(Block.parse(block)));
            case Message.Offer _, Message.Resume _, Message.EstimateWanted _ ->
                Violation.unless(!(isOnTrain && isToTrain), "neighbours speak of snapshots");
            case Message.TreePlace place
            when place.offered() instanceof Upstream upstream ->
                Violation.unless(
                        Set.copyOf(upstream.path()).size() == upstream.path().size(),
                        "a train follows itself: %s",
                        upstream);
            case Message.Heartbeat heartbeat -> {
                checkUnsent(heartbeat.unsentWrites());
                return new Overheard(message, process.storageAudit().inLog(), process.backlogOwedByOthersThan(hearsay));
            }
            default -> {}
        }
        return new Overheard(message, process.held(), WriteSet.EMPTY);
    }

    void receivedBytes(long nowMillis) {
        hearsay.heardBytes(nowMillis);
    }

    void received(Overheard overheard, long nowMillis) {
        if (overheard.message() instanceof Message.MapAnnouncement || overheard.message() instanceof Message.Request) {
            peersCodec.encode(overheard.message());
        }
        if (overheard.message() instanceof Message.Request) {
            requesterHolds = overheard.announced();
        }
        hearsay.heard(overheard, nowMillis);
    }

    void closed() {
        hearsay.end();
    }

    private void checkVerdict(Verdict verdict) {
        // The log may have been truncated earlier in this very step.
        process.storageAudit().check();
        if (verdict.kind() == Verdict.Kind.BELOW_CUTOFF) {
            Violation.unless(
                    !requesterHolds.containsAll(process.storageAudit().belowCutoff()), "a possible delta was refused");
        }
        shared = process.held().within(requesterHolds);
        int missing = process.held().minus(requesterHolds).size();
        Violation.unless(verdict.missingWrites() <= missing, "%s, but only %d are", verdict, missing);
    }

    private void checkUnsent(long said) {
        int unsent = isOnTrain ? process.saved().minus(ledger.onDepot()).size() : 0;
        Violation.unless(said >= unsent, "%d writes are said to be unsent, but no depot has %d", said, unsent);
    }

    /** A depot with many trains may leave a train's own few writes in a block that they all share. */
    private void checkIsMissing(Block block) {
        TickRanges ranges = block.ranges();
        for (int i = 0; i < ranges.size(); i++) {
            long clock = ranges.clock(i);
            WriteSet sent = WriteSet.of(LongStream.rangeClosed(ranges.firstTick(i), ranges.lastTick(i))
                    .mapToInt(tick -> ledger.numberOf(new Tag(clock, tick))));
            WriteSet needless = sent.within(shared);
            WriteSet echoed =
                    needless.size() * 100 <= block.writeCount() ? ledger.writtenBy(peerName, needless) : WriteSet.EMPTY;
            ledger.requireWithin(needless, echoed, "a delta carries writes that the requester has");
            shared = shared.plus(sent);
            if (isOnTrain
                    && !isToTrain
                    && !ledger.onDepot().containsAll(sent)
                    && ledger.writtenBy(name, sent).isEmpty()) {
                tally.count(Milestone.DELIVERED_FOR_NEIGHBOUR);
            }
        }
    }
}
