package tideline.sync.link;

import java.util.List;
import java.util.function.BiFunction;
import tideline.sync.catchup.Inbound;
import tideline.sync.catchup.Outbound;
import tideline.sync.commit.Applier;
import tideline.sync.commit.TrackedMap;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.UnverifiedClaims;
import tideline.sync.fork.Forks;
import tideline.sync.host.Environment;
import tideline.sync.state.PeerAnnouncements;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Peer;

/** Starts the session of each link that comes up, with a stream in each direction. */
public final class SessionFactory {
    private final Environment env;
    private final BiFunction<Peer, Inbound.Listener, Inbound> inbounds;
    private final BiFunction<Peer, CommonHeads, Outbound> outbounds;
    private final Confirmations confirmations;
    private final Forks forks;
    private final UnverifiedClaims claims;
    private final Applier applier;
    private final TrackedMap logged;
    private final TrackedMap readable;
    private final List<LinkFeatureFactory> features;

    public SessionFactory(
            Environment env,
            BiFunction<Peer, Inbound.Listener, Inbound> inbounds,
            BiFunction<Peer, CommonHeads, Outbound> outbounds,
            Confirmations confirmations,
            Forks forks,
            UnverifiedClaims claims,
            Applier applier,
            TrackedMap readable,
            List<LinkFeatureFactory> features) {
        this.env = env;
        this.inbounds = inbounds;
        this.outbounds = outbounds;
        this.confirmations = confirmations;
        this.forks = forks;
        this.claims = claims;
        this.applier = applier;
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
                confirmations,
                forks,
                claims,
                applier);
        features.forEach(feature -> session.add(feature.start(session)));
        session.start();
        return session;
    }
}
