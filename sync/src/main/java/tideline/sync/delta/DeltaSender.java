package tideline.sync.delta;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.catchup.Source;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Role;
import tideline.sync.model.TransferPlan;
import tideline.sync.stream.EtaEstimator;
import tideline.sync.stream.SendWindow;
import tideline.sync.stream.StreamSender;
import tideline.sync.stream.TransferNeed;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.Peer;

/**
 * Sends a peer what it lacks of the log, in log order, for as long as the link lasts. Catching up and streaming live
 * are this one loop, so there is no handover in which a write could be missed or sent twice.
 */
public final class DeltaSender implements StreamSender, LiveBroadcast.Follower {
    /** Between a live stream's reads, so that small writes share a block and an fsync. */
    private static final long REST_MILLIS = 40;

    /** With no more than so many messages left, a stream is sent whatever the queue. */
    private static final long UNSCHEDULED_READS = 2;

    private record Note(long through, long writes, ClockMap ownWrites) {}

    private final Source source;
    private final Environment env;
    private final Peer peer;
    private final PeerFrontier frontier;
    private final long stream;
    private final boolean followsFeed;

    /** A tail is only staged, and may be thrown away, so confirming it makes no write safe. */
    private final boolean isLoggedByPeer;

    private final SendWindow<Note> window;
    private final long verdictEnd;
    private final EtaEstimator eta;
    private final ReadSize readSize;
    private final PeerWrites coverage;
    private long position;
    private long reportedThrough;
    private long announcedEnd;
    private long confirmedThrough;
    private long confirmedMillis;
    private long unconfirmedBacklog;
    private long loggedFromPeer;
    private long restUntilMillis = Long.MIN_VALUE;
    private boolean hasBeenLive;
    private boolean lagging;
    private boolean mayHoldLease = true;
    private boolean reading;
    private boolean stuck;
    private boolean closed;

    public DeltaSender(
            Source source,
            Peer peer,
            PeerFrontier frontier,
            long stream,
            TransferNeed need,
            long missingWrites,
            long verdictEnd) {
        this.source = source;
        this.env = source.env();
        this.peer = peer;
        this.frontier = frontier;
        this.stream = stream;
        coverage = new PeerWrites(need.held());
        isLoggedByPeer = need.plan() == TransferPlan.DELTA;
        followsFeed = env.isDepot() && peer.role() == Role.TRAIN;
        window = new SendWindow<>(env.tuning().minWindowBytes());
        readSize = new ReadSize(env.tuning().readBytes());
        this.verdictEnd = verdictEnd;
        announcedEnd = verdictEnd;
        position = env.log().find(need.held());
        reportedThrough = -1;
        confirmedThrough = position;
        confirmedMillis = env.nowMillis();
        unconfirmedBacklog = missingWrites;
        eta = new EtaEstimator(confirmedMillis, missingWrites);
        if (followsFeed) {
            source.broadcast().follow(this);
        }
        renewLease();
    }

    /** The peer turns out to hold more. */
    public void notePeerHolds(Consumer<CausalContext> credit) {
        coverage.notePeerHolds(credit);
    }

    /** The log has grown by writes that need not go back, unless a feed that is shared by all trains echoes them. */
    public void noteLoggedFromPeer(long writes) {
        loggedFromPeer += followsFeed ? 0 : writes;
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
        if (reading || stuck || closed || !window.hasRoom() || !peer.isWritable()) {
            return;
        }
        long end = followsFeed ? source.broadcast().end() : env.log().extent().end();
        boolean backlog = end - position > env.tuning().liveWrites();
        // A few writes can be many bytes, and the link is filled by bytes.
        boolean isScheduled = backlog
                || (end - position) * env.log().extent().bytesPerWrite()
                        > UNSCHEDULED_READS * env.tuning().readBytes();
        if (!isScheduled) {
            hasBeenLive = true;
            source.scheduler().finish(this);
        }
        if (position >= end) {
            reportProgress();
        } else if ((backlog || env.nowMillis() >= restUntilMillis)
                && (!isScheduled || source.scheduler().admits(this))) {
            if ((backlog && !hasBeenLive) || !sendBeat()) {
                read(end, backlog);
            }
        }
    }

    @Override
    public @Nullable Tag independentFrom(long logPosition) {
        return position <= logPosition && frontier.isAtOrBefore(logPosition) ? frontier.uploaded() : null;
    }

    @Override
    public boolean lagsBehind(long logPosition) {
        return hasBeenLive && position < logPosition;
    }

    @Override
    public void onAck(long messages) {
        if (!window.isOpen() && unconfirmedBacklog > 0) {
            source.counters().deltasSent++;
        }
        confirmedMillis = env.nowMillis();
        window.confirm(messages, confirmedMillis, note -> {
            confirmedThrough = note.through();
            unconfirmedBacklog -= note.writes();
            source.confirmations().confirm(peer, isLoggedByPeer ? note.ownWrites() : ClockMap.EMPTY);
        });
        // Only a confirmation shows a live stream to be slow rather than cut, and a cut one must pin nothing.
        lagging = env.log().extent().end() - confirmedThrough > env.tuning().liveWrites();
        eta.note(confirmedMillis, missingWrites());
        renewLease();
        pump();
    }

    @Override
    public void renewLease() {
        boolean catchingUp = unconfirmedBacklog > 0 && confirmedThrough < verdictEnd;
        if (!catchingUp && !lagging) {
            // Only once: a clone has the same name, and may be catching up beside this peer.
            if (mayHoldLease) {
                source.leases().release(peer.name());
            }
            mayHoldLease = false;
        } else if (env.nowMillis() - confirmedMillis < STALL_MILLIS
                || source.scheduler().isQueued(this)) {
            source.leases().hold(peer.name(), confirmedThrough);
            mayHoldLease = true;
        }
    }

    @Override
    public boolean isStuck() {
        return stuck;
    }

    @Override
    public Peer peer() {
        return peer;
    }

    @Override
    public long stream() {
        return stream;
    }

    @Override
    public long confirmedBytes() {
        return window.confirmedBytes();
    }

    @Override
    public long bytesLeft() {
        return (long) (missingWrites() * env.log().extent().bytesPerWrite());
    }

    @Override
    public boolean isUrgent() {
        return hasBeenLive || peer.role() == Role.DEPOT;
    }

    @Override
    public boolean isReading() {
        return reading;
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
        closed = true;
        source.scheduler().interrupt(this);
        if (followsFeed) {
            source.broadcast().unfollow(this);
        }
    }

    /** The usual step of a train that keeps up: no read, no other thread, and no work for each writer. */
    private boolean sendBeat() {
        if (!(followsFeed
                && isLoggedByPeer
                && source.broadcast().beatFor(frontier, position) instanceof BroadcastBatch batch)) {
            return false;
        }
        position = batch.next();
        coverage.sentThrough(Objects.requireNonNull(batch.newest()));
        if (!batch.blocks().isEmpty()) {
            send(batch.blocks(), batch.ownWrites());
        }
        pump();
        return true;
    }

    private void read(long end, boolean backlog) {
        reading = true;
        CausalContext held = coverage.lend();
        Supplier<LogRead> stretch = stretchUpTo(end, held);
        boolean allowsEcho = followsFeed && source.broadcast().allowsEcho();
        BlockPacker packer = new BlockPacker(env.lineage(), peer.name(), allowsEcho, env.isDepot() && !followsFeed);
        env.loop()
                .offload(
                        backlog ? Lane.BULK : Lane.LIVE,
                        () -> packer.pack(stretch.get(), held, source.confirmations()),
                        batch -> {
                            reading = false;
                            if (!closed) {
                                coverage.takeBack();
                                onRead(batch, end);
                            }
                        });
    }

    /** The feed's beats if it has this stretch, and otherwise a read of the log, for a lane to run. */
    private Supplier<LogRead> stretchUpTo(long end, CausalContext held) {
        long from = position;
        OptionalLong cutEnd = peer.cutMessageEndAfter(from);
        long stop = Math.min(end, cutEnd.orElse(end));
        if (followsFeed && source.broadcast().beatsBetween(from, stop) instanceof LogRead.Found beats) {
            return () -> beats;
        }
        long limit = followsFeed ? Math.min(stop, source.broadcast().nextBeat(from)) : stop;
        int bytes = cutEnd.isPresent() ? readSize.mostBytes() : readSize.nextBytes();
        return () -> env.log().read(from, limit, held, bytes);
    }

    private void onRead(BlockPacker.Batch batch, long end) {
        switch (batch.read()) {
            case LogRead.Found(var blocks, long next) -> {
                position = next;
                if (!blocks.isEmpty()) {
                    send(blocks, batch.ownWrites());
                    readSize.noteSent(batch.wasTiny(), !peer.isWritable());
                }
                if (position >= end && !followsFeed) {
                    restUntilMillis = env.nowMillis() + REST_MILLIS;
                    env.loop().schedule(REST_MILLIS, this::pump);
                }
                pump();
            }
            case LogRead.Gone() -> {
                source.counters().leasesBroken++;
                env.report(new ReplicaEvent.LeaseBroken(peer.name()));
                stuck = true;
                env.changed();
            }
            case LogRead.Damaged damage -> {
                reading = true;
                source.logMaintenance().mend(damage, () -> {
                    reading = false;
                    pump();
                });
            }
        }
    }

    /** Tells the peer that it lacked nothing in a stretch of log, but no more often than it is waiting to hear. */
    private void reportProgress() {
        if (window.hasRoom() && !stuck && position > reportedThrough && reportedThrough < announcedEnd) {
            send(List.of(), ClockMap.EMPTY);
        }
    }

    private void send(List<Block> blocks, ClockMap ownWrites) {
        long writes = Blocks.writeCount(blocks);
        List<byte[]> bytes = blocks.stream().map(Block::bytes).toList();
        boolean backlog = env.log().extent().end() - position > env.tuning().liveWrites();
        window.sent(
                bytes.stream().mapToLong(block -> block.length).sum(),
                env.nowMillis(),
                new Note(position, writes, ownWrites));
        reportedThrough = position;
        source.counters().writesSent += writes;
        peer.send(new Writes(stream, position, backlog, bytes));
    }
}
