package tideline.sync.extension;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.catchup.Outbound;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.fleet.FleetTracker;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.MessageRoutes;
import tideline.sync.link.Session;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;
import tideline.sync.roster.Roster;
import tideline.sync.wire.ExtensionMessage;
import tideline.sync.wire.Listing;

/** Joins a replica to its {@link Extension}, if it has one. On the loop. */
public final class ExtensionPoint implements ReplicaFacts {
    private final Environment env;
    private final Roster roster;
    private final UnsettledWrites unsettled;
    private final Supplier<ReplicaState> state;
    private final Supplier<ClockMap> readable;
    private final Supplier<Optional<FleetTracker>> fleet;
    private @Nullable Extension extension;

    public ExtensionPoint(
            Environment env,
            Roster roster,
            UnsettledWrites unsettled,
            Supplier<ReplicaState> state,
            Supplier<ClockMap> readable,
            Supplier<Optional<FleetTracker>> fleet) {
        this.env = env;
        this.roster = roster;
        this.unsettled = unsettled;
        this.state = state;
        this.readable = readable;
        this.fleet = fleet;
    }

    public <E extends Extension> E attach(Function<ReplicaFacts, E> make) {
        E made = make.apply(this);
        extension = made;
        return made;
    }

    public LinkFeature exchangeOn(Session session) {
        return extension == null || session.link().version() == ProtocolVersions.OLDEST
                ? _ -> {}
                : new Exchange(extension.onLink(new SessionLink(env, session)));
    }

    public void onTimer() {
        if (extension != null) {
            extension.onTimer();
        }
    }

    /** Adds that a stranded train must keep its folder, while that has something of the extension's that the depots lack. */
    public Stream<Wait> withOwnWait(Wait wait) {
        return wait.reason() == Wait.Reason.STRANDED
                        && wait.peer() instanceof String depot
                        && extension != null
                        && !extension.hasGivenAllBack()
                ? Stream.of(wait, Wait.forLastFiles(depot))
                : Stream.of(wait);
    }

    /** Counts what the extension keeps too. */
    public @Nullable Long handedOverAgoMillis(@Nullable Long ofWrites) {
        if (ofWrites == null || extension == null) {
            return ofWrites;
        }
        return extension.handedOverAgoMillis() instanceof Long rest ? Long.valueOf(Math.max(ofWrites, rest)) : null;
    }

    @Override
    public ReplicaState state() {
        return state.get();
    }

    @Override
    public ClockMap readable() {
        return readable.get();
    }

    @Override
    public ClockMap held() {
        return env.newest().union(env.outbox().lastTags());
    }

    @Override
    public ClockMap ownWrites() {
        return env.outbox().lastTags().writtenBy(env.name(), env.lineage());
    }

    @Override
    public boolean areSettled(ClockMap writes) {
        return unsettled.areAllSettled(writes);
    }

    @Override
    public boolean isOnlyDepot() {
        return unsettled.isOnlyDepot();
    }

    @Override
    public List<String> members() {
        return roster.members().stream().map(Listing::name).toList();
    }

    @Override
    public List<String> depots() {
        return roster.depotNames();
    }

    @Override
    public long depotsRevision() {
        return roster.depotsRevision();
    }

    @Override
    public boolean isListed(String name) {
        return roster.knows(name);
    }

    @Override
    public List<Route> routesToDepots() {
        return fleet.get().stream()
                .flatMap(tracker -> tracker.bootsInReach().entrySet().stream()
                        .map(boot -> new Route(boot.getValue(), boot.getKey(), tracker.firstHopTo(boot.getKey()))))
                .toList();
    }

    @Override
    public long sentBytes() {
        return env.counters().bytesSent;
    }

    @Override
    public <T> void offloadRetryable(Lane lane, String name, Supplier<T> work, Consumer<Optional<T>> then) {
        env.offloadRetryable(lane, name, work, then);
    }

    private record Exchange(Extension.Listener listener) implements LinkFeature {
        @Override
        public void register(MessageRoutes routes) {
            routes.add(ExtensionMessage.class, message -> listener.onMessage(message.kind(), message.body()));
        }

        @Override
        public void pump() {
            listener.pump();
        }

        @Override
        public void close() {
            listener.close();
        }
    }

    private record SessionLink(Environment env, Session session) implements Extension.PeerLink {
        @Override
        public String name() {
            return session.name();
        }

        @Override
        public boolean isDepot() {
            return session.isDepot();
        }

        @Override
        public long instance() {
            return session.link().instance();
        }

        @Override
        public boolean isAnswering() {
            return session.isAnswering();
        }

        @Override
        public boolean callsThisStranded() {
            return session.callsThisStranded();
        }

        @Override
        public boolean keepsAllParcels() {
            return session.keepsAllParcels();
        }

        @Override
        public boolean isStreaming() {
            return session.isStreaming();
        }

        @Override
        public boolean isWritable() {
            return session.link().isWritable();
        }

        @Override
        public boolean areRecordsWaiting() {
            Outbound records = session.outbound();
            return records.missingWrites() > env.tuning().liveWrites() || records.isLate();
        }

        @Override
        public void send(int kind, byte[] body) {
            session.link().send(new ExtensionMessage(kind, body));
        }
    }
}
