package tideline.sync.send;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Tag;
import tideline.log.Read;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.Event;
import tideline.sync.Role;
import tideline.sync.host.Lane;
import tideline.sync.local.Context;
import tideline.sync.local.Pace;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.Peer;
import tideline.sync.wire.Plan;

/**
 * Sends a peer what it lacks of the log, in log order, for as long as the link lasts. Catching up and streaming live
 * are this one loop, so there is no handover in which a write could be missed or sent twice.
 */
final class DeltaSender implements Transfer, Feed.Follower {
    /** Between a live stream's reads, so that small writes share a block and an fsync. */
    private static final long REST_MILLIS = 40;

    /** With no more than so many messages left, a stream is sent whatever the queue. */
    private static final long UNSCHEDULED_READS = 2;

    private record Note(long through, long writes, ClockMap ownWrites) {}

    private final Source source;
    private final Context context;
    private final Peer peer;
    private final PeerFrontier frontier;
    private final long stream;
    private final boolean followsFeed;

    /** A tail is only staged, and may be thrown away, so confirming it makes no write safe. */
    private final boolean isLoggedByPeer;

    private final Window<Note> window;
    private final long verdictEnd;
    private final Pace pace;
    private final ReadSize readSize;
    private final PeerCoverage coverage;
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

    DeltaSender(
            Source source,
            Peer peer,
            PeerFrontier frontier,
            long stream,
            Need need,
            long missingWrites,
            long verdictEnd) {
        this.source = source;
        this.context = source.context();
        this.peer = peer;
        this.frontier = frontier;
        this.stream = stream;
        coverage = new PeerCoverage(need.held());
        isLoggedByPeer = need.plan() == Plan.DELTA;
        followsFeed = context.isDepot() && peer.role() == Role.TRAIN;
        window = new Window<>(context.tuning().minWindowBytes());
        readSize = new ReadSize(context.tuning().readBytes());
        this.verdictEnd = verdictEnd;
        announcedEnd = verdictEnd;
        position = context.log().find(need.held());
        reportedThrough = -1;
        confirmedThrough = position;
        confirmedMillis = context.nowMillis();
        unconfirmedBacklog = missingWrites;
        pace = new Pace(confirmedMillis, missingWrites);
        if (followsFeed) {
            source.feed().follow(this);
        }
        renewLease();
    }

    /** The peer turns out to hold more. */
    void credit(Consumer<Coverage> credit) {
        coverage.credit(credit);
    }

    /** The log has grown by writes that need not go back, unless a feed that is shared by all trains echoes them. */
    void noteLoggedFromPeer(long writes) {
        loggedFromPeer += followsFeed ? 0 : writes;
    }

    /** The peer holds all that the log has, or had, before this position. */
    long confirmedThrough() {
        return confirmedThrough;
    }

    /** A heartbeat is about to name this position, and the peer must hear when it has all that comes before. */
    void announce(long logEnd) {
        announcedEnd = logEnd;
        reportProgress();
    }

    @Override
    public void pump() {
        if (reading || stuck || closed || !window.hasRoom() || !peer.isWritable()) {
            return;
        }
        long end = followsFeed ? source.feed().end() : context.log().extent().end();
        boolean backlog = end - position > context.tuning().liveWrites();
        // A few writes can be many bytes, and the link is filled by bytes.
        boolean isScheduled = backlog
                || (end - position) * context.log().extent().bytesPerWrite()
                        > UNSCHEDULED_READS * context.tuning().readBytes();
        if (!isScheduled) {
            hasBeenLive = true;
            source.scheduler().finish(this);
        }
        if (position >= end) {
            reportProgress();
        } else if ((backlog || context.nowMillis() >= restUntilMillis)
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
        confirmedMillis = context.nowMillis();
        window.confirm(messages, confirmedMillis, note -> {
            confirmedThrough = note.through();
            unconfirmedBacklog -= note.writes();
            source.confirmations().confirm(peer, isLoggedByPeer ? note.ownWrites() : ClockMap.EMPTY);
        });
        // Only a confirmation shows a live stream to be slow rather than cut, and a cut one must pin nothing.
        lagging = context.log().extent().end() - confirmedThrough
                > context.tuning().liveWrites();
        pace.note(confirmedMillis, missingWrites());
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
        } else if (context.nowMillis() - confirmedMillis < STALL_MILLIS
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
        return (long) (missingWrites() * context.log().extent().bytesPerWrite());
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
        long end = context.log().extent().end();
        return window.isEmpty() && position >= end
                ? 0
                : Math.clamp(
                        unconfirmedBacklog + end - verdictEnd - loggedFromPeer, 0, Math.max(0, end - confirmedThrough));
    }

    @Override
    public @Nullable Long etaSeconds() {
        return pace.etaSeconds(missingWrites());
    }

    @Override
    public void close() {
        closed = true;
        source.scheduler().interrupt(this);
        if (followsFeed) {
            source.feed().unfollow(this);
        }
    }

    /** The usual step of a train that keeps up: no read, no other thread, and no work for each writer. */
    private boolean sendBeat() {
        if (!(followsFeed && isLoggedByPeer && source.feed().beatFor(frontier, position) instanceof Beat beat)) {
            return false;
        }
        position = beat.next();
        coverage.sentThrough(Objects.requireNonNull(beat.newest()));
        if (!beat.blocks().isEmpty()) {
            send(beat.blocks(), beat.ownWrites());
        }
        pump();
        return true;
    }

    private void read(long end, boolean backlog) {
        reading = true;
        Coverage held = coverage.lend();
        Supplier<Read> stretch = stretchUpTo(end, held);
        boolean allowsEcho = followsFeed && source.feed().allowsEcho();
        Packer packer = new Packer(context.lineage(), peer.name(), allowsEcho, context.isDepot() && !followsFeed);
        context.loop()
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
    private Supplier<Read> stretchUpTo(long end, Coverage held) {
        long from = position;
        OptionalLong cutEnd = peer.cutMessageEndAfter(from);
        long stop = Math.min(end, cutEnd.orElse(end));
        if (followsFeed && source.feed().beatsBetween(from, stop) instanceof Read.Found beats) {
            return () -> beats;
        }
        long limit = followsFeed ? Math.min(stop, source.feed().nextBeat(from)) : stop;
        int bytes = cutEnd.isPresent() ? readSize.mostBytes() : readSize.nextBytes();
        return () -> context.log().read(from, limit, held, bytes);
    }

    private void onRead(Packer.Batch batch, long end) {
        switch (batch.read()) {
            case Read.Found(var blocks, long next) -> {
                position = next;
                if (!blocks.isEmpty()) {
                    send(blocks, batch.ownWrites());
                    readSize.noteSent(batch.wasTiny(), !peer.isWritable());
                }
                if (position >= end && !followsFeed) {
                    restUntilMillis = context.nowMillis() + REST_MILLIS;
                    context.loop().schedule(REST_MILLIS, this::pump);
                }
                pump();
            }
            case Read.Gone() -> {
                source.counters().leasesBroken++;
                context.report(new Event.LeaseBroken(peer.name()));
                stuck = true;
                context.changed();
            }
            case Read.Damaged damage -> {
                reading = true;
                source.upkeep().mend(damage, () -> {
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
        boolean backlog =
                context.log().extent().end() - position > context.tuning().liveWrites();
        window.sent(
                bytes.stream().mapToLong(block -> block.length).sum(),
                context.nowMillis(),
                new Note(position, writes, ownWrites));
        reportedThrough = position;
        source.counters().writesSent += writes;
        peer.send(new Writes(stream, position, backlog, bytes));
    }
}
