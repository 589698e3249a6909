package tideline.sync.trust;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Scopes;
import tideline.sync.host.Signatures;
import tideline.sync.link.Session;
import tideline.sync.roster.OwnEntry;
import tideline.sync.roster.Roster;

/** What all of a replica's links share about signatures. On the loop. */
public final class Trust {
    private static final long REVIEW_INTERVAL_MILLIS = 1_000;

    /** One link's part. */
    interface Exchange {
        Session session();

        /** Returns whether the peer's writes were waiting for a signature, as they no longer will on this link. */
        boolean waiveIfWaiting();
    }

    private final Environment env;
    private final UnsettledWrites unsettled;

    private final LevelReview review;
    private final CarriedSignatures carried;
    private final DepotsSignedMap depotsMap;
    private final ConcurrentClocks concurrentClocks;
    private final SignedMapCoder.Changes changes = new SignedMapCoder.Changes();
    private final Set<Exchange> withTrains = new LinkedHashSet<>();

    /** The links that may bring the fleet's writes: on a depot those to depots, and on a train all. */
    private final List<Session> sources = new ArrayList<>();

    /** Null while some depot is out of reach, where a member may have joined. */
    private @Nullable Roster wholeRoster;

    private int level;
    private boolean isLevelKnown;
    private long nextReviewMillis = Long.MIN_VALUE;

    public Trust(Environment env, UnsettledWrites unsettled) {
        this.env = env;
        this.unsettled = unsettled;
        level = FeatureLevel.reached(env);
        isLevelKnown = FeatureLevel.isKnown(env);

        review = new LevelReview(env, unsettled);
        carried = new CarriedSignatures(env);
        depotsMap = new DepotsSignedMap(env, unsettled);
        concurrentClocks = new ConcurrentClocks(env);
    }

    /** Says what this replica supports. A depot that is level knows all the members, and raises the level if they all allow. */
    public void tick(Roster roster, OwnEntry own, boolean knowsEveryMember) {
        wholeRoster = knowsEveryMember ? roster : null;
        if (level >= FeatureLevel.NEWEST) {
            own.supportFeatureLevel(FeatureLevel.supported(env));
        } else if (env.nowMillis() >= nextReviewMillis) {
            nextReviewMillis = own.isLevel() ? env.nowMillis() + REVIEW_INTERVAL_MILLIS : nextReviewMillis;
            review.review(roster, own, level, isCautious()).ifPresent(this::raise);
        }
    }

    /** Whom the next feature level is waiting for. Only a depot can tell. */
    public List<String> awaited() {
        return level < FeatureLevel.NEWEST ? review.awaited() : List.of();
    }

    /** Takes a train's writes that are waiting for a signature, on an operator's word. Returns whether any were. */
    public boolean waiveSignatures(String train) {
        env.changed();
        boolean wereWaiting = false;
        for (Exchange exchange : withTrains) {
            wereWaiting |= exchange.session().name().equals(train) && exchange.waiveIfWaiting();
        }
        return wereWaiting;
    }

    /** Whether a depot that has lost these writes would take them back without the log: as parcels, or in a snapshot. */
    public boolean canProve(ClockMap writes) {
        return env.isDepot()
                || Scopes.isScoped(env)
                || !requiresSignatures()
                || env.causalContext(carried.maps().settled())
                        .covers(unsettled
                                .settledPartOf(writes)
                                .notPlainlyIn(env.log().extent().oldest()));
    }

    /** Leaves out the writes that no depot has signed for, and a train's own unless signed for as settled. No depot would take a snapshot for those. */
    public ClockMap provablePartOf(ClockMap writes) {
        if (!mustProveToDepots()) {
            return writes;
        }
        ClockMap own = writes.writtenBy(env.name(), env.lineage());
        return writes.notPlainlyIn(own)
                .meet(env.causalContext(carried.maps().covered()))
                .union(own.meet(env.causalContext(carried.maps().settled())));
    }

    /** A depot that has lost such writes can take them back only as parcels. */
    void offerUnprovenAgain(CausalContext heldByDepot) {
        if (mustProveToDepots() && env.settings().hasNeighbours()) {
            CausalContext signed = env.causalContext(carried.maps().covered());
            unsettled.reopenIfLackedBy(
                    heldByDepot,
                    settled -> settled.where(last ->
                            !signed.covers(last) && env.outbox().lastTags().headTick(last.clock()) >= last.tick()));
        }
    }

    /** Whether a clock's id is sure not to be {@linkplain Clock#isBound bound} to any member's name. */
    boolean fitsNoMember(long clock) {
        return wholeRoster != null && wholeRoster.all().stream().noneMatch(each -> Clock.isBound(clock, each.name()));
    }

    boolean mustProveToDepots() {
        return !env.isDepot() && !env.settings().peers().isEmpty() && !Scopes.isScoped(env) && requiresSignatures();
    }

    boolean requiresSignatures() {
        return env.signatures() != null && (level >= FeatureLevel.SIGNED || review.demandsSignatures() || isCautious());
    }

    /** A replica on a new disk assumes the highest level until it knows better, unless its certificate is an old one. */
    private boolean isCautious() {
        return !isLevelKnown
                && env.signatures() instanceof Signatures signatures
                && signatures.self().role() != null;
    }

    boolean isLevelKnown() {
        return isLevelKnown;
    }

    void add(Exchange exchange) {
        if (exchange.session().isDepot() || !env.isDepot()) {
            sources.add(exchange.session());
        }
        if (!exchange.session().isDepot()) {
            withTrains.add(exchange);
        }
    }

    void remove(Exchange exchange) {
        sources.remove(exchange.session());
        withTrains.remove(exchange);
    }

    public int level() {
        return level;
    }

    void raise(int heard) {
        level = Math.max(level, Math.min(heard, FeatureLevel.NEWEST));
        isLevelKnown = true;
        FeatureLevel.raise(env, level);
    }

    List<Session> sources() {
        return sources;
    }

    public Environment env() {
        return env;
    }

    /** The writes whose parcels this replica keeps, logged or parked. */
    TickSet unsettledWrites() {
        return unsettled.all();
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
