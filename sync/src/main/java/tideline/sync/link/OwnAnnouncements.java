package tideline.sync.link;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.catchup.Outbound;
import tideline.sync.host.Environment;
import tideline.sync.model.Role;
import tideline.sync.state.PeerAnnouncements;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.Message.MapAtHeartbeat;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.Peer;
import tideline.sync.wire.UpstreamLag;

/** The heartbeats and maps that go down one link, and what they last said. {@link PeerAnnouncements} is the other way. */
public final class OwnAnnouncements {
    /** A map costs a byte or two for each writer, so one does not go ahead of every burst of writes. */
    private static final long MAP_AHEAD_INTERVAL_MILLIS = 2_000;

    /** So many bytes of writes can hold up the next heartbeat for seconds, on a thin link. */
    private static final long QUEUE_BYTES = 32 << 10;

    /** A map is nothing beside a message of this size. */
    private static final long LARGE_BYTES = 256 << 10;

    private final Environment env;
    private final Peer peer;
    private final PeerAnnouncements heard;
    private final Outbound outbound;
    private final BooleanSupplier isMapIncomplete;
    private @Nullable PeerStatus status;
    private long heartbeatMillis;
    private MapAnnouncement map;
    private long mapMillis;

    /** The log's end in the last heartbeat, and in the last before a map. */
    private long position = -1;

    private long positionBeforeMap = -1;

    /** What that position stood for, unless the last map says the same. */
    private @Nullable ClockMap mapAtHeartbeat;

    /** The last map that went ahead of writes, and the bytes of writes since that or the last heartbeat. */
    private ClockMap mapAhead = ClockMap.EMPTY;

    private long queuedBytes;
    private long nextMapAheadMillis = Long.MIN_VALUE;

    /** @param map as it was in the handshake */
    OwnAnnouncements(
            Environment env,
            Peer peer,
            MapAnnouncement map,
            PeerAnnouncements heard,
            Outbound outbound,
            BooleanSupplier isMapIncomplete) {
        this.env = env;
        this.peer = peer;
        this.map = map;
        this.heard = heard;
        this.outbound = outbound;
        this.isMapIncomplete = isMapIncomplete;
        mapMillis = env.nowMillis();
    }

    public long mapMillis() {
        return mapMillis;
    }

    /** A depot that was last told that it could have a delta would wait for one for ever, and take no snapshot. */
    public boolean isMapCurrent() {
        return map.newest().equals(env.announced()) && map.needsSnapshot() == peerNeedsSnapshot();
    }

    public void sendMap(boolean urgent) {
        map = new MapAnnouncement(env.announced(), isMapIncomplete.getAsBoolean(), urgent, peerNeedsSnapshot());
        mapMillis = env.nowMillis();
        positionBeforeMap = position;
        peer.send(map);
        outbound.noteMapSent();
    }

    /** A dialler's first map goes before it has seen the peer's, and a peer that believed it would put off a snapshot for its sake. */
    public void warnOfSnapshot() {
        if (!map.needsSnapshot() && peerNeedsSnapshot()) {
            sendMap(false);
        }
    }

    /** Whether the last map told the peer not to take it for all that there is to restore. */
    public boolean saysMapIncomplete() {
        return map.restoring();
    }

    /** Positions mean nothing once their link has ended, so a train that has missed one is told what it stood for. */
    void nameLatePosition() {
        if (mapAtHeartbeat != null
                && env.nowMillis() - heartbeatMillis >= Heartbeat.INTERVAL_MILLIS
                && !outbound.isConfirmedThrough(position)) {
            peer.send(new MapAtHeartbeat(mapAtHeartbeat));
        }
    }

    /** A map that is sent behind a burst of writes is lost with them if the link breaks, so one goes first. */
    void nameWritesAhead(long sizeBytes) {
        queuedBytes += sizeBytes;
        if (queuedBytes >= QUEUE_BYTES
                && (sizeBytes >= LARGE_BYTES || env.nowMillis() >= nextMapAheadMillis)
                && status != null
                && !env.newest().equals(mapAhead)
                && !env.newest().equals(map.newest())) {
            mapAhead = env.newest();
            queuedBytes = 0;
            nextMapAheadMillis = env.nowMillis() + MAP_AHEAD_INTERVAL_MILLIS;
            peer.send(new MapAtHeartbeat(mapAhead));
        }
    }

    MapAnnouncement map() {
        return map;
    }

    /** With no stream, only a map can say what a heartbeat's position stands for. */
    void sendMapIfPositionMoved() {
        if (positionBeforeMap != position) {
            sendMap(false);
        }
    }

    /** A stream may be slow to pass writes that a depot has had from others. Once they stop, no new map would say so. */
    void sendMapIfStreamLags() {
        if (env.nowMillis() - heartbeatMillis >= Heartbeat.INTERVAL_MILLIS
                && env.log().extent().end() == position
                && !outbound.isConfirmedThrough(position)) {
            sendMapIfPositionMoved();
        }
    }

    /** Whether the time has come for a heartbeat, or this status is news that cannot wait for that. */
    boolean isHeartbeatDue(PeerStatus now) {
        return status == null || isNews(status, now) || env.nowMillis() - heartbeatMillis >= Heartbeat.INTERVAL_MILLIS;
    }

    void sendHeartbeat(PeerStatus now, long unsentWrites) {
        if (peer.role() == Role.DEPOT && status != null && hasUnnamedLag(status) && !hasUnnamedLag(now)) {
            // Those writes have come, and can now be named. A train learns of them from the position.
            sendMap(true);
        } else if (peer.role() == Role.DEPOT
                && status != null
                && !now.lags().containsAll(status.lags())
                && !isMapCurrent()) {
            // A depot that shared such a lag keeps it until it holds this map.
            sendMap(false);
        }
        status = now;
        queuedBytes = 0;
        heartbeatMillis = env.nowMillis();
        long logEnd = env.log().extent().end();
        peer.send(
                new Heartbeat(heartbeatMillis, heard.echoMillis(), env.loop().wallMillis(), logEnd, unsentWrites, now));
        outbound.announce(logEnd);
        mapAtHeartbeat = env.newest().equals(map.newest()) ? null : env.newest();
        position = logEnd;
    }

    private boolean peerNeedsSnapshot() {
        // A scoped train names its cover only when it asks for a verdict.
        return peer.isScoped()
                ? outbound.hasJudgedBelowCutoff()
                : !env.isScoped()
                        && env.isBelowCutoff(
                                outbound.heldBy(heard.announcement().newest()));
    }

    /** A lag's witness changes all the time, and is worth no heartbeat of its own. */
    private static boolean isNews(PeerStatus before, PeerStatus now) {
        return before.state() != now.state()
                || before.cutOff() != now.cutOff()
                || before.wantsStream() != now.wantsStream()
                || before.newFleetRadius() != now.newFleetRadius()
                || !hopsOf(before).equals(hopsOf(now));
    }

    private static List<Integer> hopsOf(PeerStatus status) {
        return status.lags().stream().map(UpstreamLag::hops).toList();
    }

    private static boolean hasUnnamedLag(PeerStatus status) {
        return status.lags().stream().anyMatch(lag -> lag.witness().equals(UpstreamLag.UNNAMED));
    }
}
