package tideline.sync.link;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tideline.sync.catchup.Outbound;
import tideline.sync.host.Environment;
import tideline.sync.state.PeerAnnouncements;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.MapAnnouncement;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.Peer;
import tideline.sync.wire.UpstreamLag;

/** The heartbeats and maps that go down one link, and what they last said. {@link PeerAnnouncements} is the other way. */
public final class OwnAnnouncements {
    private final Environment env;
    private final Peer peer;
    private final PeerAnnouncements heard;
    private final Outbound outbound;
    private final BooleanSupplier isRestoring;
    private @Nullable PeerStatus status;
    private long heartbeatMillis;
    private MapAnnouncement map;
    private long mapMillis;

    /** The log's end in the last heartbeat, and in the last before a map. */
    private long position = -1;

    private long positionBeforeMap = -1;

    /** @param map as it was in the handshake */
    OwnAnnouncements(
            Environment env,
            Peer peer,
            MapAnnouncement map,
            PeerAnnouncements heard,
            Outbound outbound,
            BooleanSupplier isRestoring) {
        this.env = env;
        this.peer = peer;
        this.map = map;
        this.heard = heard;
        this.outbound = outbound;
        this.isRestoring = isRestoring;
        mapMillis = env.nowMillis();
    }

    public long mapMillis() {
        return mapMillis;
    }

    /** A depot that was last told that it could have a delta would wait for one for ever, and take no snapshot. */
    public boolean isMapCurrent() {
        return map.newest().equals(env.newest()) && map.needsSnapshot() == peerNeedsSnapshot();
    }

    public void sendMap(boolean urgent) {
        map = new MapAnnouncement(env.newest(), isRestoring.getAsBoolean(), urgent, peerNeedsSnapshot());
        mapMillis = env.nowMillis();
        positionBeforeMap = position;
        peer.send(map);
        outbound.noteMapSent();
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

    /** Whether the time has come for a heartbeat, or this status is news that cannot wait for that. */
    boolean isHeartbeatDue(PeerStatus now) {
        return status == null || isNews(status, now) || env.nowMillis() - heartbeatMillis >= Heartbeat.INTERVAL_MILLIS;
    }

    void sendHeartbeat(PeerStatus now, long unsentWrites) {
        status = now;
        heartbeatMillis = env.nowMillis();
        long logEnd = env.log().extent().end();
        peer.send(
                new Heartbeat(heartbeatMillis, heard.echoMillis(), env.loop().wallMillis(), logEnd, unsentWrites, now));
        outbound.announce(logEnd);
        position = logEnd;
    }

    private boolean peerNeedsSnapshot() {
        return env.isBelowCutoff(outbound.heldBy(heard.announcement().newest()));
    }

    /** A lag's witness changes all the time, and is worth no heartbeat of its own. */
    private static boolean isNews(PeerStatus before, PeerStatus now) {
        return before.state() != now.state()
                || before.wantsStream() != now.wantsStream()
                || before.newFleetRadius() != now.newFleetRadius()
                || !hopsOf(before).equals(hopsOf(now));
    }

    private static List<Integer> hopsOf(PeerStatus status) {
        return status.lags().stream().map(UpstreamLag::hops).toList();
    }
}
