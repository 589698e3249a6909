package tideline.sync.scope;

import java.util.LinkedHashSet;
import java.util.Set;
import tideline.clock.CausalContext;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.Session;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.ScopeMessage.MapWanted;

/**
 * Notices that a scoped train has seen writes which the depots have lost. A full train would give them back. This one cannot,
 * so it shows values that nobody else has, and no depot can admit its later writes. On the loop.
 */
public final class StrandedCover {
    private static final long ASK_MILLIS = 3_000;
    /** Even a depot that is current gives other sources 25 s before it takes a full train's snapshot. */
    private static final long PATIENCE_MILLIS = 27_000;

    /** One that has lost its disk also has more to fetch. */
    private static final long RESTORING_PATIENCE_MILLIS = 40_000;

    private final Environment env;
    private final UnsettledWrites unsettled;
    private final Set<Session> lacking = new LinkedHashSet<>();
    private final Set<Watch> watches = new LinkedHashSet<>();

    public StrandedCover(Environment env, UnsettledWrites unsettled) {
        this.env = env;
        this.unsettled = unsettled;
    }

    public boolean isFound() {
        return !lacking.isEmpty();
    }

    /** Whether a depot that has caught up seems to lack writes, and so is asked for its map every few seconds. */
    boolean isAskingForMaps() {
        return watches.stream().anyMatch(watch -> watch.isScopedToDepot() && watch.isSuspect());
    }

    public LinkFeature watch(Session session) {
        var watch = new Watch(session);
        watches.add(watch);
        return watch;
    }

    private final class Watch implements LinkFeature {
        private final Session session;
        private long checkMillis = env.nowMillis() + ASK_MILLIS;
        private long clearedMillis = env.nowMillis();

        Watch(Session session) {
            this.session = session;
        }

        @Override
        public boolean on(Message.Tagged message) {
            if (message instanceof MapWanted && session.link().hasOnlyCover()) {
                session.told().sendMap(false);
            }
            return message instanceof MapWanted;
        }

        @Override
        public void pump() {
            if (!isScopedToDepot() || env.nowMillis() < checkMillis) {
                return;
            }
            checkMillis = env.nowMillis() + ASK_MILLIS;
            if (!isSuspect()) {
                clearedMillis = env.nowMillis();
                lacking.remove(session);
                return;
            }
            session.link().send(new MapWanted());
            // A clock that this train has yet to learn may follow the very writes that seem to be lacking.
            if (env.nowMillis() - clearedMillis >= patienceMillis()
                    && env.lineage().knows(session.loggedByPeer())) {
                lacking.add(session);
            }
        }

        @Override
        public void close() {
            lacking.remove(session);
            watches.remove(this);
        }

        private long patienceMillis() {
            return session.heard().status() instanceof PeerStatus status && status.state() == ReplicaState.CURRENT
                    ? PATIENCE_MILLIS
                    : RESTORING_PATIENCE_MILLIS;
        }

        private boolean isScopedToDepot() {
            return session.link().isScoped() && session.isDepot();
        }

        private boolean isSuspect() {
            return hasDepotCaughtUp() && lacksMoreThanParcels();
        }

        /** A level depot may still be restoring, since its roll call waits for the very writes that this train cannot give. */
        private boolean hasDepotCaughtUp() {
            return session.isAnswering()
                    && session.heard().status() instanceof PeerStatus status
                    && session.state().isLevel()
                    && !session.heard().isCutOff()
                    && status.lags().isEmpty()
                    && status.state() != ReplicaState.CATCHING_UP;
        }

        /** A depot that had parked a parcel before it was freed here still waits for the needs that were given up. */
        private boolean lacksMoreThanParcels() {
            CausalContext atDepot = env.causalContext(session.loggedByPeer());
            return atDepot.countMissing(env.newest())
                            > unsettled
                                    .all()
                                    .within(env.logged())
                                    .minus(atDepot)
                                    .writeCount()
                    || !atDepot.covers(unsettled.freed().lastTags().meet(env.logged()));
        }
    }
}
