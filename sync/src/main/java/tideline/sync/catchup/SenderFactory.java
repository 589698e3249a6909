package tideline.sync.catchup;

import org.jspecify.annotations.Nullable;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.PeerCustody;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.delta.DeltaSender;
import tideline.sync.delta.LiveBroadcast;
import tideline.sync.delta.PeerFrontier;
import tideline.sync.host.Environment;
import tideline.sync.retention.LogLeases;
import tideline.sync.retention.LogMaintenance;
import tideline.sync.slice.Slicers;
import tideline.sync.snapshot.SnapshotPool;
import tideline.sync.snapshot.SnapshotSender;
import tideline.sync.stream.StreamSender;
import tideline.sync.stream.TransferNeed;
import tideline.sync.uplink.UplinkScheduler;
import tideline.sync.wire.Message.Request;
import tideline.sync.wire.Message.ResumeHints;
import tideline.sync.wire.Peer;

/** Starts a replica's outbound streams, and gives each what they all share. */
public final class SenderFactory {
    private final Environment env;
    private final UplinkScheduler scheduler;
    private final LogLeases leases;
    private final LogMaintenance logMaintenance;
    private final LiveBroadcast broadcast;
    private final Slicers slicers;
    private final SnapshotPool snapshots;
    private final Confirmations confirmations;
    private final UnsettledWrites unsettled;

    public SenderFactory(
            Environment env,
            UplinkScheduler scheduler,
            LogLeases leases,
            LogMaintenance logMaintenance,
            LiveBroadcast broadcast,
            Slicers slicers,
            SnapshotPool snapshots,
            Confirmations confirmations,
            UnsettledWrites unsettled) {
        this.env = env;
        this.scheduler = scheduler;
        this.leases = leases;
        this.logMaintenance = logMaintenance;
        this.broadcast = broadcast;
        this.slicers = slicers;
        this.snapshots = snapshots;
        this.confirmations = confirmations;
        this.unsettled = unsettled;
    }

    /** Null if there is nothing that this peer can be sent. */
    @Nullable
    StreamSender<?> start(
            Peer peer,
            Request request,
            ResumeHints hints,
            TransferNeed need,
            PeerFrontier frontier,
            PeerCustody custody) {
        var outlet = new StreamSender.Outlet(peer, request.stream(), scheduler, leases, custody);
        return switch (need.plan()) {
            case DELTA, TAIL ->
                new DeltaSender(
                        env,
                        outlet,
                        need,
                        frontier,
                        peer.isScoped() ? slicers.open(peer) : null,
                        broadcast,
                        confirmations,
                        unsettled,
                        logMaintenance);
            // The depot takes parcels instead, and asks again.
            case SNAPSHOT ->
                env.isScoped() ? null : new SnapshotSender(env, outlet, need, request, hints, snapshots, confirmations);
            case DIVERGED -> null;
        };
    }

    /** The peer wants no stream, at least for now. */
    void cancel(Peer peer) {
        leases.releaseUnlessAfterSnapshot(peer.process());
    }
}
