package tideline.sync.link;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import tideline.clock.ClockMap;
import tideline.sync.catchup.Inbound;
import tideline.sync.catchup.Outbound;
import tideline.sync.commit.Applier;
import tideline.sync.commit.TrackedMap;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.retention.Reclaimer;
import tideline.sync.state.PeerAnnouncements;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Peer;

/** Starts the session of each link that comes up, with a stream in each direction. */
public final class SessionFactory {
    private final Environment env;
    private final BiFunction<Peer, Inbound.Listener, Inbound> inbounds;
    private final BiFunction<Peer, CommonHeads, Outbound> outbounds;
    private final Confirmations confirmations;
    private final Applier applier;
    private final Reclaimer reclaimer;
    private final TrackedMap logged;
    private final TrackedMap readable;
    private final List<LinkFeatureFactory> features;
    private final Map<String, ClockMap> holes = new HashMap<>();

    public SessionFactory(
            Environment env,
            BiFunction<Peer, Inbound.Listener, Inbound> inbounds,
            BiFunction<Peer, CommonHeads, Outbound> outbounds,
            Confirmations confirmations,
            Applier applier,
            Reclaimer reclaimer,
            TrackedMap readable,
            List<LinkFeatureFactory> features) {
        this.env = env;
        this.inbounds = inbounds;
        this.outbounds = outbounds;
        this.confirmations = confirmations;
        this.applier = applier;
        this.reclaimer = reclaimer;
        this.readable = readable;
        this.features = features;
        logged = new TrackedMap(env.lineage(), env::newest);
    }

    public Session start(Link link, Handshake.Maps maps, Session.Owner owner) {
        Outbound outbound = outbounds.apply(link, maps.common());
        Session session = new Session(
                env,
                owner,
                link,
                maps.sent(),
                new PeerAnnouncements(
                        env,
                        link.role(),
                        maps.received(),
                        env.nowMillis() - link.ageMillis(),
                        logged,
                        readable,
                        applier),
                listener -> inbounds.apply(link, listener),
                outbound,
                new DefinitionExchange(env, link, outbound, holes),
                confirmations,
                applier,
                reclaimer);
        features.forEach(feature -> session.add(feature.start(session)));
        return session;
    }
}
