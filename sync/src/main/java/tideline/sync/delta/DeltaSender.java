package tideline.sync.delta;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.Invariant;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.Copies;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Role;
import tideline.sync.model.TransferPlan;
import tideline.sync.retention.LogMaintenance;
import tideline.sync.stream.EtaEstimator;
import tideline.sync.stream.StreamSender;
import tideline.sync.stream.TransferNeed;
import tideline.sync.wire.CreditMessage.ClientWaits;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * Sends a peer what it lacks of the log, in log order, for as long as the link lasts. Catching up and streaming live
 * are this one loop, so there is no handover in which a write could be missed or sent twice.
 */
public final class DeltaSender extends StreamSender<DeltaSender.Sent> implements LiveBroadcast.Follower {
    /** Between a live stream's reads, so that small writes share a block and an fsync. */
    private static final long REST_MILLIS = 40;

    /** With no more than so many messages left, a stream is sent whatever the queue. */
    private static final long UNSCHEDULED_READS = 2;

    /** A peer that lacks more of the log's size limit than this needs a lease, since the log is cut in whole segments. */
    private static final double UNLEASED_SHARE_OF_LOG = 0.5;

    /**
     * @param through the position up to which the peer has the log, once it confirms this message
     * @param ownSkipped this replica's writes that the stream has left out, because the peer had shown that it holds them
     * @param settledByIt between depots, the writes that two depots then hold for the first time
     */
    record Sent(long through, long writes, ClockMap ownWrites, ClockMap ownSkipped, ClockMap settledByIt) {}

    private enum Phase {
        /** Sends as soon as there is something to send, and room for it. */
        READY,
        /** A lane is reading the log, or repairing it. */
        READING,
        /** The log has been cut ahead of the stream. */
        STUCK,
        CLOSED
    }

    private final LiveBroadcast broadcast;
    private final Confirmations confirmations;
    private final UnsettledWrites unsettledWrites;
    private final LogMaintenance logMaintenance;
    private final PeerFrontier frontier;
    private final PeerWrites peerWrites;
    private final LiveHeaders.Stream liveHeaders;
    private final boolean followsBroadcast;

    /** Null unless the peer holds only a scope. */
    private final @Nullable SliceSource slices;

    /** A tail is only staged, and may be thrown away, so confirming it makes no write safe. */
    private final boolean isLoggedByPeer;

    /** Where the log ended at the verdict. All before it is the backlog. */
    private final long verdictEnd;

    private final EtaEstimator eta;
    private final ReadSize readSize;
    private final SlicePace slicePace;
    private final Runnable stopWatchingClients;
    private Phase phase = Phase.READY;

    // Positions in the log. Once a message has gone, confirmedThrough <= reportedThrough <= position <= the log's end.
    private long confirmedThrough;
    private long reportedThrough = -1;
    private long position;

    /** Some writes before this position went ahead of {@link #position}, so only a look at the peer's map will do. */
    private long partlySentThrough;

    /** The position in the last heartbeat. The peer is not current until it hears that it has all before this. */
    private long announcedEnd;

    /** The verdict's count, less what has been confirmed. It falls below zero once the stream is live. */
    private long unconfirmedBacklog;

    /** Writes that have lengthened the log since the verdict, and that will not be sent because the peer sent them. */
    private long loggedFromPeer;

    /** This replica's writes, as of the last message that reached the end of the log. */
    private ClockMap ownPassed = ClockMap.EMPTY;

    private long restUntilMillis = Long.MIN_VALUE;
    private boolean hasBeenLive;

    /** Whether the last message had writes of this replica's, and the peer has not been asked to hurry with it. */
    private boolean mayHurryPeer;

    /** Whether the last read found only what the peer has. That takes none of the link, so the next waits for no turn. */
    private boolean isSkipping;

    /** Whether the last confirmation left the peer far behind. */
    private boolean lagging;

    /** The next message, while a tail's peer has yet to keep its parcels, or the broadcast has yet to reach its end. */
    private BlockPacker.@Nullable Batch heldBack;

    /** The next message, while the link has no room for it. */
    private SliceSource.@Nullable Outcome madeAhead;

    public DeltaSender(
            Environment env,
            Outlet outlet,
            TransferNeed need,
            PeerFrontier frontier,
            @Nullable SliceSource slices,
            LiveBroadcast broadcast,
            Confirmations confirmations,
            UnsettledWrites unsettledWrites,
            LogMaintenance logMaintenance) {
        super(env, outlet);
        this.broadcast = broadcast;
        this.confirmations = confirmations;
        this.unsettledWrites = unsettledWrites;
        this.logMaintenance = logMaintenance;
        this.frontier = frontier;
        this.slices = slices;
        slicePace = new SlicePace(env, this::pump);
        liveHeaders = broadcast.newHeaderStream();
        peerWrites = new PeerWrites(need.held());
        isLoggedByPeer = need.plan() == TransferPlan.DELTA;
        followsBroadcast = peer.kind().followsBroadcast();
        readSize = new ReadSize(env.tuning().readBytes());
        verdictEnd = need.logEnd();
        announcedEnd = verdictEnd;
        position = env.log().find(need.held());
        confirmedThrough = position;
        unconfirmedBacklog = need.missingWrites();
        eta = new EtaEstimator(env.nowMillis(), unconfirmedBacklog);
        if (followsBroadcast) {
            broadcast.follow(this);
        }
        // A depot's trains are too many to look at for each write, and their broadcast rests only under load.
        stopWatchingClients = followsBroadcast ? () -> {} : env.waitingClients().watch(this::pump);
        renewLease();
    }

    /** The peer turns out to hold more. */
    public void notePeerHolds(Consumer<CausalContext> news) {
        peerWrites.notePeerHolds(news);
    }

    /** The log has grown by writes that need not go back, unless a broadcast that is shared by all trains echoes them. */
    public void noteLoggedFromPeer(long writes) {
        loggedFromPeer += followsBroadcast ? 0 : writes;
    }

    /** Whether a pump would find nothing to do until the broadcast has moved on, or the stream wakes by itself. */
    public boolean awaitsBroadcast() {
        return followsBroadcast
                && (position >= broadcast.end() || (slices != null && (isReading() || isResting(broadcast.end()))));
    }

    public boolean hasBeenLive() {
        return hasBeenLive;
    }

    /** Whether it is a live stream whose confirmations are late. */
    public boolean isLate() {
        return hasBeenLive && window.isLate(env.nowMillis(), !hasRoom());
    }

    /** For how long a live stream's oldest message has been waiting for its confirmation. */
    public long unconfirmedMillis() {
        return hasBeenLive ? window.unconfirmedMillis(env.nowMillis()) : 0;
    }

    /** The peer holds all that the log has, or had, before this position. */
    public long confirmedThrough() {
        return confirmedThrough;
    }

    /** A heartbeat is about to name this position, and the peer must hear when it has all that comes before. */
    public void announce(long logEnd) {
        announcedEnd = logEnd;
        reportProgress();
    }

    @Override
    public void pump() {
        hurryPeerIfAwaited();
        // Slices take a while to make, so the next are made while the link is still carrying the last.
        boolean makesAhead = slices != null && madeAhead == null && heldBack == null && window.hasRoom();
        if (phase != Phase.READY || !(hasRoom() || makesAhead) || custody.isStreamPaused()) {
            return;
        }
        if (madeAhead instanceof SliceSource.Outcome outcome) {
            madeAhead = null;
            on(outcome);
            return;
        }
        if (heldBack instanceof BlockPacker.Batch batch) {
            heldBack = null;
            onRead(batch, env.log().extent().end());
            return;
        }
        long end = followsBroadcast ? broadcast.end() : env.log().extent().end();
        boolean backlog = isBacklog(end);
        // A few writes can be many bytes, and the link is filled by bytes.
        boolean isScheduled = backlog
                || (end - position) * sentBytesPerWrite(position)
                        > UNSCHEDULED_READS * env.tuning().readBytes();
        if (!isScheduled) {
            leaveQueue(false);
            hasBeenLive = true;
        }
        if (position >= end) {
            reportProgress();
        } else if (!isResting(end) && (!isScheduled || isSkipping || isAdmitted())) {
            if (slices != null) {
                readSlices(slices, end, backlog);
            } else if ((backlog && !hasBeenLive) || !sendBroadcast()) {
                read(end, backlog);
            }
        }
    }

    @Override
    public @Nullable Tag independentFrom(long logPosition) {
        return slices == null && position <= logPosition && frontier.isAtOrBefore(logPosition)
                ? frontier.uploaded()
                : null;
    }

    @Override
    public boolean lagsBehind(long logPosition) {
        return hasBeenLive && position < logPosition;
    }

    @Override
    public void onAck(long messages) {
        if (!window.isOpen() && unconfirmedBacklog > 0) {
            env.counters().deltasSent++;
        }
        noteProgress();
        window.confirm(messages, env.nowMillis(), sent -> {
            confirmedThrough = sent.through();
            unconfirmedBacklog -= sent.writes();
            confirmations.confirm(peer, isLoggedByPeer ? sent.ownWrites() : ClockMap.EMPTY);
            if (!sent.ownSkipped().isEmpty()) {
                // The peer has only their tags for certain, so this may start a comparison.
                confirmations.confirm(new Copies(peer, env.causalContext(sent.ownSkipped())));
                env.changed();
            }
            if (!sent.settledByIt().isEmpty()) {
                confirmations.settle(env.causalContext(sent.settledByIt()));
            }
        });
        // Only a confirmation shows a live stream to be slow rather than cut, and a cut one must pin nothing.
        lagging = isFarBehind();
        eta.note(env.nowMillis(), missingWrites());
        renewLease();
        pump();
        if (!followsBroadcast) {
            env.waitingClients().wake();
        }
    }

    @Override
    public void renewLease() {
        boolean catchingUp = unconfirmedBacklog > 0 && confirmedThrough < verdictEnd;
        if (catchingUp || lagging) {
            leaseFrom(confirmedThrough, false);
        } else {
            releaseLease();
        }
    }

    @Override
    public boolean isStuck() {
        return phase == Phase.STUCK;
    }

    @Override
    public long bytesLeft() {
        return (long) (missingWrites() * sentBytesPerWrite(confirmedThrough));
    }

    @Override
    public boolean isUrgent() {
        return hasBeenLive || peer.role() == Role.DEPOT;
    }

    @Override
    public boolean isSnapshot() {
        return false;
    }

    @Override
    public boolean isFiltered() {
        return slices != null;
    }

    @Override
    public boolean isReading() {
        return phase == Phase.READING;
    }

    @Override
    public long missingWrites() {
        long end = env.log().extent().end();
        return window.isEmpty() && position >= end
                ? 0
                : Math.clamp(
                        unconfirmedBacklog + end - verdictEnd - loggedFromPeer, 0, Math.max(0, end - confirmedThrough));
    }

    @Override
    public @Nullable Long etaSeconds() {
        return eta.etaSeconds(missingWrites());
    }

    @Override
    public void close() {
        phase = Phase.CLOSED;
        stopWatchingClients.run();
        leaveQueue(true);
        if (slices != null) {
            slices.close();
        }
        if (followsBroadcast) {
            broadcast.unfollow(this);
        }
    }

    private boolean isBacklog(long end) {
        return end - position > env.tuning().liveWrites();
    }

    private boolean isResting(long end) {
        return slices == null
                ? !isBacklog(end) && env.nowMillis() < restUntilMillis && !isAwaited()
                : slicePace.isResting(isBacklog(end), position < announcedEnd && announcedEnd <= end);
    }

    /** Only with nothing in flight, so that waiting clients add at most one message to each round trip. */
    private boolean isAwaited() {
        return window.isEmpty() && env.waitingClients().waitFrom(position);
    }

    private void hurryPeerIfAwaited() {
        if (mayHurryPeer
                && phase != Phase.CLOSED
                && !window.isEmpty()
                && env.waitingClients().waitFrom(confirmedThrough)) {
            mayHurryPeer = false;
            peer.send(new ClientWaits());
        }
    }

    private double sentBytesPerWrite(long from) {
        return env.log().bytesPerWriteFrom(from) * (slices == null ? 1 : slices.shareOfBytes());
    }

    /** A few writes can be many bytes, and the log's size limit cuts it by bytes. */
    private boolean isFarBehind() {
        long writes = env.log().extent().end() - confirmedThrough;
        return writes > env.tuning().liveWrites()
                || writes * env.log().bytesPerWriteFrom(confirmedThrough)
                        > UNLEASED_SHARE_OF_LOG * env.log().limits().maxBytes();
    }

    /** The usual step of a train that keeps up: no read, no other thread, and no work for each writer. */
    private boolean sendBroadcast() {
        if (!(followsBroadcast
                && isLoggedByPeer
                && position >= partlySentThrough
                && broadcast.batchFor(frontier, position) instanceof BroadcastBatch batch)) {
            return false;
        }
        isSkipping = false;
        position = batch.next();
        peerWrites.sentThrough(Objects.requireNonNull(batch.newest()));
        if (!batch.blocks().isEmpty()) {
            send(batch.blocks(), batch.ownWrites(), batch.unsettled());
        }
        pump();
        return true;
    }

    private void read(long end, boolean backlog) {
        phase = Phase.READING;
        CausalContext held = peerWrites.lend();
        // A message that the peer has a part of must be made again as it was.
        int mostBytes = peer.cutMessageEndAfter(position).isPresent() ? Integer.MAX_VALUE : mostMessageBytes();
        Supplier<LogRead> stretch = stretchUpTo(end, held, mostBytes);
        boolean allowsEcho = followsBroadcast && broadcast.allowsEcho();
        BlockPacker packer = new BlockPacker(
                env.lineage(), peer.name(), allowsEcho, env.isDepot() && (allowsEcho || !followsBroadcast));
        // Each part costs a decoding of the whole block, which a depot cannot afford for every train.
        int partBytes = env.isDepot() ? Math.max(mostBytes, env.tuning().readBytes()) : mostBytes;
        env.loop()
                .offload(
                        backlog ? Lane.BULK : Lane.LIVE,
                        () -> packer.pack(stretch.get(), held, confirmations, unsettledWrites, partBytes),
                        batch -> {
                            env.counters().writesRepacked += batch.repackedWrites();
                            if (endReading()) {
                                peerWrites.takeBack();
                                onRead(batch, end);
                            }
                            noteRead();
                        });
    }

    private void readSlices(SliceSource source, long end, boolean backlog) {
        phase = Phase.READING;
        CausalContext held = peerWrites.lend();
        SliceSource.Stretches log = (from, bytes) -> stretchBetween(from, end, held, bytes);
        var wanted = new SliceSource.Wanted(position, end, held, mostMessageBytes(), window.flow(), backlog, log);
        source.read(wanted, outcome -> {
            if (endReading()) {
                peerWrites.takeBack();
                madeAhead = outcome;
                pump();
            }
            noteRead();
        });
    }

    private void on(SliceSource.Outcome outcome) {
        switch (outcome) {
            case SliceSource.Sliced sliced -> onSliced(sliced);
            case SliceSource.Unsliceable(var wanted) -> read(wanted.end(), wanted.isBacklog());
            case SliceSource.Unreadable(var wanted, var failure) -> onRead(BlockPacker.Batch.of(failure), wanted.end());
        }
    }

    private void onSliced(SliceSource.Sliced sliced) {
        position = sliced.through();
        isSkipping = sliced.slices().isEmpty() && !sliced.isLast();
        if (!sliced.slices().isEmpty()) {
            partlySentThrough = Math.max(partlySentThrough, sliced.reach());
            send(sliced.slices(), confirmations.ownPartOf(sliced.slices()), Unsettled.NONE);
        }
        if (sliced.isHeldUp()) {
            reportProgress();
        }
        slicePace.noteSent(sliced);
        pump();
    }

    private Supplier<LogRead> stretchUpTo(long end, CausalContext held, int mostBytes) {
        OptionalLong cutEnd = peer.cutMessageEndAfter(position);
        int bytes = cutEnd.isPresent() ? readSize.mostBytes() : readSize.nextBytes(mostBytes);
        return stretchBetween(position, Math.min(end, cutEnd.orElse(end)), held, bytes);
    }

    /** The broadcast's batches if it has this stretch, and otherwise a read of the log, for a lane to run. */
    private Supplier<LogRead> stretchBetween(long from, long stop, CausalContext held, int bytes) {
        if (followsBroadcast && broadcast.batchesBetween(from, stop) instanceof LogRead.Found batches) {
            return () -> batches;
        }
        long limit = followsBroadcast ? Math.min(stop, broadcast.nextBatch(from)) : stop;
        return () -> env.log().readAroundDamage(from, limit, held, bytes);
    }

    private void onRead(BlockPacker.Batch batch, long end) {
        switch (batch.read()) {
            case LogRead.Found(var blocks, long _)
            when !isLoggedByPeer && !custody.keepsParcelsOf(lastTagsOf(blocks)) -> heldBack = batch;
            // A block that has been repacked may reach on into writes which the broadcast is giving time to settle.
            case LogRead.Found(var _, long next)
            when followsBroadcast && isLoggedByPeer && !batch.unsettled().isNone() && next > broadcast.end() ->
                heldBack = batch;
            case LogRead.Found(var blocks, long next) -> {
                position = batch.isPartial() ? position : next;
                partlySentThrough = Math.max(partlySentThrough, next);
                isSkipping = blocks.isEmpty() && position < end;
                if (!blocks.isEmpty()) {
                    Unsettled unsettled = batch.unsettled();
                    if (followsBroadcast && !unsettled.isNone()) {
                        unsettled = unsettledWrites.among(blocks);
                    }
                    send(blocks, batch.ownWrites(), unsettled);
                    readSize.noteSent(batch.wasTiny(), !peer.isWritable());
                }
                if (position >= end && !followsBroadcast) {
                    restUntilMillis = env.nowMillis() + REST_MILLIS;
                    env.loop().schedule(REST_MILLIS, this::pump);
                }
                pump();
            }
            case LogRead.Gone() -> {
                env.counters().leasesBroken++;
                env.report(new ReplicaEvent.LeaseBroken(peer.name()));
                phase = Phase.STUCK;
                env.changed();
            }
            case LogRead.Damaged damage -> {
                phase = Phase.READING;
                logMaintenance.repair(damage, () -> {
                    endReading();
                    pump();
                });
            }
        }
    }

    /** False if the stream was closed meanwhile. */
    private boolean endReading() {
        phase = phase == Phase.READING ? Phase.READY : phase;
        return phase == Phase.READY;
    }

    /** Tells the peer that it lacked nothing in a stretch of log, but no more often than it is waiting to hear. */
    private void reportProgress() {
        if (window.hasRoom() && !isStuck() && position > reportedThrough && reportedThrough < announcedEnd) {
            send(List.of(), ClockMap.EMPTY, Unsettled.NONE);
        }
    }

    private static ClockMap lastTagsOf(List<Block> blocks) {
        return ClockMap.of(blocks.stream()
                .flatMap(block -> block.ranges().lastTags().stream())
                .toList());
    }

    /** The peer may have shown them in a message that was never logged here, and then nothing else would confirm them. */
    private ClockMap takeOwnSkipped(ClockMap ownInMessage) {
        if (!isLoggedByPeer || position < env.log().extent().end()) {
            return ClockMap.EMPTY;
        }
        ClockMap sinceLast = confirmations.written().notPlainlyIn(ownPassed);
        ownPassed = confirmations.written();
        return sinceLast.notPlainlyIn(ownInMessage).notPlainlyIn(confirmations.confirmed());
    }

    private List<byte[]> forWire(List<Block> blocks) {
        if (slices != null) {
            return blocks.stream().map(slices::forWire).toList();
        }
        return followsBroadcast && isLoggedByPeer && peer.version() > ProtocolVersions.OLDEST
                ? liveHeaders.forWire(blocks)
                : blocks.stream().map(Block::bytes).toList();
    }

    private void send(List<Block> blocks, ClockMap ownWrites, Unsettled unsettled) {
        Invariant.require(position <= env.log().extent().end(), "a stream at %d has passed the durable log", position);
        peer.willSendWrites(Math.max(position, partlySentThrough));
        long writes = Blocks.writeCount(blocks);
        List<byte[]> bytes = forWire(blocks);
        boolean backlog = env.log().extent().end() - position > env.tuning().liveWrites();
        ClockMap settledByIt = !(peer.kind().settlesWrites() && isLoggedByPeer)
                ? ClockMap.EMPTY
                : unsettled.isAll() ? lastTagsOf(blocks) : unsettled.writes().lastTags();
        if (isLoggedByPeer) {
            custody.warnOf(unsettled);
        }
        window.sent(
                bytes.stream().mapToLong(block -> block.length).sum(),
                env.nowMillis(),
                new Sent(position, writes, ownWrites, takeOwnSkipped(ownWrites), settledByIt));
        reportedThrough = position;
        confirmations.noteSent(peer, ownWrites);
        env.counters().writesSent += writes;
        peer.send(new Writes(stream(), position, backlog, bytes));
        mayHurryPeer = !ownWrites.isEmpty()
                && !backlog
                && isLoggedByPeer
                && !followsBroadcast
                && peer.version() > ProtocolVersions.OLDEST;
    }
}
