package tideline.sync.previous;

import tideline.sync.commit.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.LinkFeatureFactory;
import tideline.sync.link.StateExchange;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.state.ReplicaStateTracker;
import tideline.sync.trust.SignatureExchange;
import tideline.sync.trust.Trust;
import tideline.sync.wire.Peer;

/**
 * Lets replicas be upgraded in any order, by speaking link version 6 with those of release 0.3.0.
 *
 * <p>That version has no tagged messages. So each {@link LinkFeature} has a stand-in in this package, which does the same
 * job with the messages of version 6. This class chooses between the two for each link, and no other code asks for a
 * link's version.
 */
public final class PreviousVersion {
    private PreviousVersion() {}

    /** Both factories must make features of the type by which other code finds them. */
    static LinkFeatureFactory either(LinkFeatureFactory current, LinkFeatureFactory previous) {
        return session -> (isSpokenBy(session.link()) ? previous : current).start(session);
    }

    /** For a feature that has nothing to say to the previous release, and that no other code looks for. */
    public static LinkFeatureFactory unlessPrevious(LinkFeatureFactory current) {
        return either(current, _ -> _ -> false);
    }

    public static LinkFeatureFactory parcels(LinkFeatureFactory current, Environment env, Confirmations confirmations) {
        return either(current, session -> new PreviousParcels(env, session, confirmations));
    }

    /** The roster, targets and roll calls, or else lags and marked maps. */
    public static LinkFeatureFactory states(Environment env, ReplicaStateTracker tracker, PreviousMembers members) {
        return either(
                session -> new StateExchange(env, session, tracker),
                session -> new PreviousStates(env, session, tracker, members));
    }

    /** Such a peer can show no signature. Once the fleet demands them, only a train's own writes are taken from it. */
    public static LinkFeatureFactory signatures(Trust trust) {
        return either(session -> new SignatureExchange(trust, session, session.link()::send), session -> {
            var silent = new SignatureExchange(trust, session, _ -> {});
            silent.onLevel(FeatureLevel.MIXED);
            return silent;
        });
    }

    static boolean isSpokenBy(Peer peer) {
        return peer.version() == ProtocolVersions.OLDEST;
    }
}
