package tideline.sync.slice;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.log.run.SliceRead;
import tideline.log.run.SliceReader;
import tideline.record.run.Run;
import tideline.sync.commit.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.retention.LogMaintenance;
import tideline.sync.stream.EtaEstimator;
import tideline.sync.stream.StreamSender;
import tideline.sync.stream.TransferNeed;
import tideline.sync.wire.Message.Writes;
import tideline.sync.wire.ScopeMessage.DictionariesHeld;

/**
 * Sends a scoped train its ranges of the log, a slice at a time, first its backlog and then live. A confirmation only opens the
 * window and moves the lease. It never makes a write count as held, since the train has been sent only some of them.
 */
public final class SliceSender extends StreamSender<SliceSender.Sent> {
    /** With no more than so many reads' worth left, a stream is sent whatever the queue. */
    private static final long UNSCHEDULED_READS = 2;
    /** The share of the log's bytes that a scope is taken for, until its slices show better. */
    private static final double USUAL_SHARE = 0.05;

    /** A train whose upload takes longer, or is refused, is sent its backlog all the same. */
    private static final long UPLOAD_FIRST_MILLIS = 4_000;

    /** @param through the position up to which the train's cover has the log, once it confirms this message */
    record Sent(long through) {}

    /** What all of a depot's streams of slices share. */
    public record Source(LiveSlicing live, Confirmations confirmations, LogMaintenance logMaintenance) {}

    private record Packed(SliceRead read, List<byte[]> payload, ClockMap ownWrites) {}

    private enum Phase {
        READY,
        /** A lane is reading the log, or mending it. */
        READING,
        /** The log has been cut ahead of the stream. */
        STUCK,
        CLOSED
    }

    private final Source source;
    private final LiveSlicing live;
    private final SliceReader reader;
    private final SliceCodec codec = new SliceCodec();
    private final DictionariesHeld dictionaries;
    private final TransferNeed need;
    private final EtaEstimator eta;
    private final long startMillis;

    private Phase phase = Phase.READY;
    /** As much of the log as may be sent: its writes are settled, or the train keeps their parcels. */
    private @Nullable LogExtent limit;
    /** The next limit, while the train is being sent its parcels or its users. */
    private @Nullable LogExtent awaited;

    // Positions in the log. Once a message has gone, confirmedThrough <= reportedThrough <= position.
    private final long firstPosition;
    private long confirmedThrough;
    private long reportedThrough = -1;
    private long position;
    // The positions in the last two heartbeats.
    private long announcedEnd;
    private long announcedBefore;

    private final long arrivedBytesAtStart;
    private long sentBytes;
    private long lastMessageBytes;
    private boolean hasBeenLive;
    /** Whether the last confirmation left the train more than a live stream's worth behind. */
    private boolean lagging;

    /** @param cover the writes of which the train needs none */
    public SliceSender(
            Environment env,
            Outlet outlet,
            TransferNeed need,
            ClockMap cover,
            DictionariesHeld dictionaries,
            Source source) {
        super(env, outlet);
        this.need = need;
        this.dictionaries = dictionaries;
        this.source = source;
        live = source.live();
        reader = env.runs().reader(peer.scope(), cover, peer.grant().isAll());
        awaited = env.log().extent();
        position = reader.position();
        firstPosition = position;
        confirmedThrough = position;
        announcedEnd = need.logEnd();
        announcedBefore = announcedEnd;
        eta = new EtaEstimator(env.nowMillis(), need.missingWrites());
        startMillis = env.nowMillis();
        arrivedBytesAtStart = peer.arrived().bytes();
        live.addStream();
        renewLease();
    }

    /** The train's cover turns out to have these writes too. */
    public void noteCovered(ClockMap writes) {
        reader.noteHeld(writes);
    }

    public boolean hasBeenLive() {
        return hasBeenLive;
    }

    /** Whether it is a live stream whose confirmations are late. */
    public boolean isLate() {
        return hasBeenLive && window.isLate(env.nowMillis(), !hasRoom());
    }

    /** Live slices are as far apart as heartbeats, so even a train that keeps up is often one heartbeat behind. */
    public boolean keepsUp() {
        return hasBeenLive && confirmedThrough >= announcedBefore;
    }

    /** A heartbeat is about to name this position, and the train must hear when it has all that comes before. */
    public void announce(long logEnd) {
        announcedBefore = announcedEnd;
        announcedEnd = logEnd;
        reportProgress();
    }

    @Override
    public void pump() {
        if (phase != Phase.READY || !(hasRoom() || hasIdleCore())) {
            return;
        }
        raiseLimit();
        long writesLeft = limit == null ? 0 : limit.end() - position;
        boolean isScheduled = writesLeft > env.tuning().liveWrites()
                || writesLeft * bytesPerWrite()
                        > UNSCHEDULED_READS * env.tuning().readBytes();
        if (!isScheduled && limit != null) {
            leaveQueue(false);
            hasBeenLive |= limit.end() >= need.logEnd();
        }
        if (limit == null || writesLeft <= 0) {
            reportProgress();
        } else if (!isScheduled || (!yieldsToUpload() && isAdmitted())) {
            read(limit, isScheduled);
        }
    }

    @Override
    public void onAck(long messages) {
        if (!window.isOpen() && need.missingWrites() > 0) {
            env.counters().deltasSent++;
        }
        noteProgress();
        window.confirm(messages, env.nowMillis(), sent -> confirmedThrough = sent.through());
        lagging = env.log().extent().end() - confirmedThrough > env.tuning().liveWrites();
        eta.note(env.nowMillis(), missingWrites());
        renewLease();
        pump();
    }

    @Override
    public void renewLease() {
        if (lagging || (need.missingWrites() > 0 && confirmedThrough < need.logEnd())) {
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
        return (long) (missingWrites() * bytesPerWrite());
    }

    @Override
    public boolean isUrgent() {
        return hasBeenLive;
    }

    @Override
    public boolean isScoped() {
        return true;
    }

    @Override
    public boolean isReading() {
        return phase == Phase.READING;
    }

    /** Of all keys, since only reading the log would tell how many are within the scope. */
    @Override
    public long missingWrites() {
        long end = env.log().extent().end();
        return window.isEmpty() && position >= end
                ? 0
                : Math.clamp(end - confirmedThrough, 0, need.missingWrites() + end - need.logEnd());
    }

    @Override
    public @Nullable Long etaSeconds() {
        return eta.etaSeconds(missingWrites());
    }

    @Override
    public void close() {
        phase = Phase.CLOSED;
        leaveQueue(true);
        live.removeStream();
    }

    /** A train sends its next parcels only after a receipt, and on a slow link each receipt would wait seconds behind slices. */
    private boolean yieldsToUpload() {
        return custody.isUploadingBacklog() && env.nowMillis() - startMillis < UPLOAD_FIRST_MILLIS;
    }

    /** The window holds only two long slices. A train on a fast link gets them sooner than it can unpack them, one to a core. */
    private boolean hasIdleCore() {
        boolean isLinkClear = peer.arrived().bytes() - arrivedBytesAtStart >= sentBytes - lastMessageBytes;
        return !hasBeenLive && isLinkClear && window.hasFewerThan(SliceChecks.MOST_AT_ONCE + 1) && peer.isWritable();
    }

    private double bytesPerWrite() {
        return sentBytes > 0 && position > firstPosition
                ? (double) sentBytes / (position - firstPosition)
                : USUAL_SHARE * env.log().bytesPerWriteFrom(position);
    }

    /** No replica may hold an unsettled write without its parcel, which it could hand on if this depot died. */
    private void raiseLimit() {
        LogExtent settled = live.settled();
        if (settled != null && isBeyondLimit(settled) && custody.hasUsersOf(settled.newest())) {
            limit = settled;
        }
        if (!isBeyondLimit(awaited)) {
            LogExtent next = live.isSettlingLate() ? live.sorted() : settled;
            awaited = isBeyondLimit(next) ? next : null;
        }
        if (awaited != null && custody.keepsParcelsOf(awaited.newest()) && custody.hasUsersOf(awaited.newest())) {
            limit = awaited;
        }
    }

    private boolean isBeyondLimit(@Nullable LogExtent log) {
        return log != null && (limit == null || log.end() > limit.end());
    }

    private void read(LogExtent upTo, boolean isBacklog) {
        phase = Phase.READING;
        env.loop().offload(isBacklog ? Lane.BULK : Lane.LIVE, () -> pack(upTo), packed -> {
            if (endReading()) {
                onRead(packed, upTo);
            }
            noteRead();
        });
    }

    private Packed pack(LogExtent upTo) {
        SliceRead read = reader.next(upTo.end(), upTo.newest());
        return read instanceof SliceRead.Found(Run slice)
                ? new Packed(
                        read,
                        codec.encode(slice, dictionaries.hashes()),
                        source.confirmations()
                                .ownPartOf(ClockMap.of(slice.stretch().ranges().lastTags())))
                : new Packed(read, List.of(), ClockMap.EMPTY);
    }

    private void onRead(Packed packed, LogExtent upTo) {
        position = reader.position();
        switch (packed.read()) {
            case SliceRead.Found(Run slice) -> {
                source.confirmations().noteSent(packed.ownWrites());
                env.counters().writesSent += slice.head().writeCount();
                send(packed.payload(), upTo.end() - position > env.tuning().liveWrites());
            }
            case SliceRead.Nothing _ -> {}
            case SliceRead.Failed(LogRead.Damaged damage) -> {
                phase = Phase.READING;
                source.logMaintenance().mend(damage, () -> {
                    endReading();
                    pump();
                });
            }
            case SliceRead.Failed _ -> {
                env.counters().leasesBroken++;
                env.report(new ReplicaEvent.LeaseBroken(peer.name()));
                phase = Phase.STUCK;
                env.changed();
            }
        }
        pump();
    }

    /** False if the stream was closed meanwhile. */
    private boolean endReading() {
        phase = phase == Phase.READING ? Phase.READY : phase;
        return phase == Phase.READY;
    }

    /** Tells the train that it lacked nothing in a stretch of log, but no more often than it is waiting to hear. */
    private void reportProgress() {
        if (window.hasRoom() && !isStuck() && position > reportedThrough && reportedThrough < announcedEnd) {
            send(List.of(), false);
        }
    }

    private void send(List<byte[]> payload, boolean isBacklog) {
        var message = new Writes(stream(), position, isBacklog, payload);
        window.sent(message.sizeBytes(), env.nowMillis(), new Sent(position));
        sentBytes += message.sizeBytes();
        lastMessageBytes = message.sizeBytes();
        reportedThrough = position;
        peer.send(message);
    }
}
