package tideline.sync.trust;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tideline.clock.Clock;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Signatures;
import tideline.sync.link.Session;
import tideline.sync.roster.OwnEntry;
import tideline.sync.roster.Roster;
import tideline.sync.wire.Listing;

/** What a replica's {@link SignatureExchange}s share. On the loop. */
public final class Trust {
    private static final long REVIEW_INTERVAL_MILLIS = 1_000;

    private final Environment env;
    private final UnsettledWrites unsettled;
    private final CarriedSignatures carried;
    private final DepotsSignedMap depotsMap;
    private final ConcurrentClocks concurrentClocks;
    private final SignedMapCoder.Changes changes = new SignedMapCoder.Changes();
    private final Set<SignatureExchange> withTrains = new LinkedHashSet<>();

    /** The links that may bring the fleet's writes: on a depot those to depots, and on a train all. */
    private final List<Session> sources = new ArrayList<>();

    private int level;
    private boolean isLevelKnown;
    private long nextReviewMillis = Long.MIN_VALUE;

    /** On a depot that is level, the members that do not yet support the next level. */
    private List<String> awaited = List.of();

    public Trust(Environment env, UnsettledWrites unsettled) {
        this.env = env;
        level = FeatureLevel.reached(env);
        isLevelKnown = FeatureLevel.isKnown(env);
        this.unsettled = unsettled;
        carried = new CarriedSignatures(env);
        depotsMap = new DepotsSignedMap(env);
        concurrentClocks = new ConcurrentClocks(env);
    }

    /** Says what this replica supports. A depot that is level knows all the members, and raises the level if they all allow. */
    public void tick(Roster roster, OwnEntry own) {
        own.supportFeatureLevel(
                level < FeatureLevel.SIGNED && hasUnsignableWrites() ? level : FeatureLevel.supported(env));
        if (level >= FeatureLevel.SIGNED || !env.isDepot() || !own.isLevel() || env.nowMillis() < nextReviewMillis) {
            return;
        }
        nextReviewMillis = env.nowMillis() + REVIEW_INTERVAL_MILLIS;
        awaited = roster.members().stream()
                .map(Listing::name)
                .filter(name -> roster.disksOf(name).stream().anyMatch(disk -> disk.featureLevel() <= level))
                .toList();
        raise(awaited.isEmpty() ? level + 1 : level);
    }

    /** Whom the next feature level is waiting for. Only a depot can tell. */
    public List<String> awaited() {
        return level < FeatureLevel.SIGNED ? awaited : List.of();
    }

    /** Takes the writes that are waiting for a signature, on an operator's word. Returns the trains that are sending them. */
    public List<String> waiveSignatures() {
        env.changed();
        return withTrains.stream()
                .filter(SignatureExchange::waiveIfWaiting)
                .map(exchange -> exchange.session().link().name())
                .toList();
    }

    /** A replica on a new disk assumes the highest level until it knows better, unless its certificate is an old one. */
    boolean requiresSignatures() {
        return env.signatures() instanceof Signatures signatures
                && (isLevelKnown
                        ? level >= FeatureLevel.SIGNED
                        : signatures.self().role() != null);
    }

    boolean isLevelKnown() {
        return isLevelKnown;
    }

    void add(SignatureExchange exchange) {
        if (exchange.session().isDepot() || !env.isDepot()) {
            sources.add(exchange.session());
        }
        if (!exchange.session().isDepot()) {
            withTrains.add(exchange);
        }
    }

    void remove(SignatureExchange exchange) {
        sources.remove(exchange.session());
        withTrains.remove(exchange);
    }

    public int level() {
        return level;
    }

    void raise(int heard) {
        int next = Math.min(heard, FeatureLevel.SIGNED);
        if (next > level && !env.isDepot() && env.signatures() instanceof Signatures signatures) {
            carried.signOwnWrites(signatures);
        }
        level = Math.max(level, next);
        isLevelKnown = true;
        FeatureLevel.raise(env, level);
    }

    /** A neighbour may be carrying these unsigned, and no signature can tie a clock of the previous release to its writer. */
    private boolean hasUnsignableWrites() {
        return env.signatures() != null
                && env.settings().hasNeighbours()
                && unsettled.all().lastTags().writtenBy(env.name(), env.lineage()).heads().stream()
                        .anyMatch(tag -> !Clock.isBound(tag.clock(), env.name()));
    }

    long settledTickOf(long clock) {
        return unsettled.settledTick(clock, env.logged().tickOf(clock));
    }

    List<Session> sources() {
        return sources;
    }

    Environment env() {
        return env;
    }

    CarriedSignatures carried() {
        return carried;
    }

    DepotsSignedMap depotsMap() {
        return depotsMap;
    }

    ConcurrentClocks concurrentClocks() {
        return concurrentClocks;
    }

    SignedMapCoder.Changes changes() {
        return changes;
    }
}
