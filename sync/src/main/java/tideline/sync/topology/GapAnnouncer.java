package tideline.sync.topology;

import java.util.List;
import java.util.stream.Stream;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.metadata.Claim;
import tideline.sync.metadata.KnownDepots;
import tideline.sync.metadata.ReplicaMetadata.Contact;
import tideline.sync.model.ReplicaState;
import tideline.sync.state.ReplicaStateTracker;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Message.Awaiting;
import tideline.sync.wire.Message.Fellows;
import tideline.sync.wire.Message.LetOff;
import tideline.sync.wire.Message.PeerStatus;

/** Asks depots after the peers that this replica is waiting for, answers others who ask, and spreads the depots' names. */
record GapAnnouncer(Environment env, ReplicaStateTracker stateTracker, KnownDepots depots, LinkedSurroundings around) {
    void tick() {
        List<Awaiting.Run> awaited = stateTracker.gaps().open().stream()
                .filter(claim -> claim.kind() != Claim.Kind.LOST)
                .map(Claim::holder)
                .filter(holder -> !around.isLinked(holder.name()))
                .map(holder -> new Awaiting.Run(holder.name(), holder.instance()))
                .distinct()
                .limit(Awaiting.MOST_RUNS)
                .toList();
        List<String> names = depotNames();
        for (Session session : around.linked()) {
            if (session.isDepot()) {
                session.gaps().tellAwaited(awaited);
            }
            if (env.isDepot()) {
                session.gaps()
                        .answer(
                                run -> around.isRetired(run, session),
                                around::isReplaced,
                                session.told().isOwedNothing());
            }
            tellFellows(session, names);
        }
    }

    /** Whether this depot, or a peer that has told it so, is waiting for that replica. */
    boolean isAwaited(String name) {
        return depots.names().contains(name)
                || around.unansweredPeers().contains(name)
                || stateTracker.gaps().open().stream()
                        .anyMatch(claim -> claim.holder().name().equals(name))
                || around.linked().stream().anyMatch(session -> session.gaps().isPeerAwaiting(name));
    }

    /** A train that has just been restored must not leave without the names. */
    void onUp(Session session) {
        if (!session.link().isNeighbour()) {
            tellFellows(session, depotNames());
        }
    }

    void on(Session depot, LetOff letOff) {
        boolean isAwaited = stateTracker.gaps().open().stream()
                .map(Claim::holder)
                .anyMatch(holder -> letOff.run().equals(new Awaiting.Run(holder.name(), holder.instance())));
        if (isAwaited && depot.isDepot() && !around.isLinked(letOff.run().name())) {
            stateTracker.gaps().letOff(letOff.run());
        }
    }

    void on(Session teller, Fellows fellows) {
        if (!env.isDepot() && teller.isDepot()) {
            depots.forgetHearsay();
            depots.hearOf(fellows.depots(), teller.holder());
        } else if (env.isDepot() && stateTracker.gaps().needsRestoring()) {
            depots.hearOf(fellows.depots(), teller.holder());
        }
    }

    /** A depot that is restoring may have forgotten its fellows, and then it is its trains that know better. */
    private void tellFellows(Session session, List<String> names) {
        boolean isWanted = env.isDepot()
                ? !session.isDepot() && !stateTracker.isRestoring()
                : session.heard().status() instanceof PeerStatus status && status.state() == ReplicaState.RESTORING;
        if (isWanted) {
            session.gaps().tellFellows(names);
        }
    }

    /** A train that has never been told knows at least those that it has met. */
    private List<String> depotNames() {
        List<String> known = depots.names();
        Stream<String> more = env.isDepot()
                ? Stream.of(env.name())
                : around.fleet().contacts().stream().map(Contact::name).filter(_ -> known.isEmpty());
        return Stream.concat(known.stream(), more)
                .filter(name -> !name.equals(KnownDepots.UNNAMED))
                .limit(Membership.MOST_DEPOTS)
                .toList();
    }
}
