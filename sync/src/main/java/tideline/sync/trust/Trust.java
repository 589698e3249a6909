package tideline.sync.trust;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Signatures;
import tideline.sync.link.Session;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;
import tideline.sync.roster.OwnEntry;
import tideline.sync.roster.Roster;

/** What all of a replica's links share about signatures. On the loop. */
public final class Trust {
    private static final long REVIEW_INTERVAL_MILLIS = 1_000;

    private final Environment env;
    private final UnsettledWrites unsettled;
    private final Supplier<ReplicaState> state;
    private final LevelReview review;
    private final SparingReview sparing = new SparingReview();
    private final CarriedSignatures carried;
    private final DepotsSignedMap depotsMap;
    private final ConcurrentClocks concurrentClocks;
    private final SignedMapCoder.Changes changes = new SignedMapCoder.Changes();
    private final AbsentTrainsMaps absentTrainsMaps = new AbsentTrainsMaps();
    private final Waivers waivers;

    /** The links that may bring the fleet's writes: on a depot those to depots, and on a train all. */
    private final List<Session> sources = new ArrayList<>();

    private final List<WaitSource> exchanges = new ArrayList<>();
    private volatile List<Wait> waits = List.of();
    private int level;
    private boolean isLevelKnown;
    private long nextReviewMillis = Long.MIN_VALUE;

    public Trust(Environment env, UnsettledWrites unsettled, Supplier<ReplicaState> state) {
        this.state = state;
        this.env = env;
        level = FeatureLevel.reached(env);
        isLevelKnown = FeatureLevel.isKnown(env);
        this.unsettled = unsettled;
        review = new LevelReview(env, unsettled, sources);
        carried = new CarriedSignatures(env);
        depotsMap = new DepotsSignedMap(env);
        concurrentClocks = new ConcurrentClocks(env);
        waivers = new Waivers(env);
    }

    /** Says what this replica supports. A depot that is level knows all the members, and raises the level if they all allow. */
    public void tick(Roster roster, OwnEntry own) {
        waits = exchanges.stream().mapMulti(WaitSource::listWaits).toList();
        if (level >= FeatureLevel.SIGNED) {
            own.supportFeatureLevel(FeatureLevel.supported(env));
        } else if (env.nowMillis() >= nextReviewMillis) {
            nextReviewMillis = own.isLevel() ? env.nowMillis() + REVIEW_INTERVAL_MILLIS : nextReviewMillis;
            review.review(roster, own, isCautious());
            if (review.awaited() instanceof List<String> awaited) {
                raise(awaited.isEmpty() ? FeatureLevel.SIGNED : FeatureLevel.MIXED);
            }
        }
        if (level >= FeatureLevel.SIGNED) {
            sparing.review(roster);
            if (level < FeatureLevel.SPARING
                    && env.isDepot()
                    && own.isLevel()
                    && sparing.awaited().isEmpty()) {
                raise(FeatureLevel.SPARING);
            }
            env.runningClock().allowSparing(level >= FeatureLevel.SPARING && !sparing.hasOlderBuild());
        }
    }

    /** Whom the next feature level is waiting for. Only a depot can tell. */
    public List<String> awaited() {
        if (level >= FeatureLevel.SIGNED) {
            return env.isDepot() && !env.runningClock().maySpare() ? sparing.awaited() : List.of();
        }
        return review.awaited() instanceof List<String> awaited ? awaited : List.of();
    }

    /** The writes that have long waited for signatures, at either end of a link. From any thread. */
    public List<Wait> waits() {
        return waits;
    }

    public Waivers waivers() {
        return waivers;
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

    boolean isLaggingDepot() {
        return env.isDepot() && state.get() != ReplicaState.CURRENT;
    }

    boolean isLevelKnown() {
        return isLevelKnown;
    }

    void add(Session session, WaitSource exchange) {
        exchanges.add(exchange);
        if (session.isDepot() || !env.isDepot()) {
            sources.add(session);
        }
    }

    void remove(Session session, WaitSource exchange) {
        exchanges.remove(exchange);
        sources.remove(session);
    }

    /** For the status, where it stops at 1, because programs wait for exactly that. {@link #awaited} goes on beyond it. */
    public int level() {
        return Math.min(level, FeatureLevel.SIGNED);
    }

    int levelReached() {
        return level;
    }

    void raise(int heard) {
        int next = Math.min(heard, FeatureLevel.SPARING);
        // The level waits for no train that is new or retired, and its neighbours may have taken its writes unsigned.
        if (next > level
                && !env.isDepot()
                && !requiresSignatures()
                && env.signatures() instanceof Signatures signatures) {
            carried.signOwnWrites(signatures);
        }
        level = Math.max(level, next);
        isLevelKnown = true;
        FeatureLevel.raise(env, level);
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

    AbsentTrainsMaps absentTrainsMaps() {
        return absentTrainsMaps;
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
