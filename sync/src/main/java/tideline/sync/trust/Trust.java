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
import tideline.sync.state.StateMemory;

/** What all of a replica's links share about signatures. On the loop. */
public final class Trust {
    private final Environment env;
    private final UnsettledWrites unsettled;
    private final Supplier<ReplicaState> state;
    private final LevelReview review;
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
    private boolean hasTicked;
    private boolean isRefilledByTrains;
    private List<String> depotsOutOfReach = List.of();
    private long allInReachSinceMillis = Long.MAX_VALUE;

    public Trust(Environment env, UnsettledWrites unsettled, Supplier<ReplicaState> state) {
        this.state = state;
        this.env = env;
        this.unsettled = unsettled;
        review = new LevelReview(env);
        carried = new CarriedSignatures(env);
        depotsMap = new DepotsSignedMap(env);
        concurrentClocks = new ConcurrentClocks(env);
        waivers = new Waivers(env);
    }

    /** Says what this replica supports. A depot that is bootstrapped knows all the members, and raises the level if they all allow. */
    public void onTimer(StateMemory memory) {
        OwnEntry own = memory.own();
        if (env.isDepot()) {
            isRefilledByTrains = !own.isBootstrapped() && memory.dependsOnTrains();
            depotsOutOfReach = memory.depotsOutOfReach();
            allInReachSinceMillis =
                    depotsOutOfReach.isEmpty() ? Math.min(allInReachSinceMillis, env.nowMillis()) : Long.MAX_VALUE;
        }
        waits = exchanges.stream().mapMulti(WaitSource::listWaits).distinct().toList();
        own.supportFeatureLevel(FeatureLevel.supported(env));
        if (env.isDepot() && own.isBootstrapped()) {
            review.review(memory.roster());
        }
        if (!hasTicked && !env.isDepot() && level() == 0 && env.signatures() instanceof Signatures signatures) {
            carried.signOwnWrites(signatures);
        }
        hasTicked = true;
    }

    /** Whom the next feature level is waiting for. Only a depot can tell. */
    public List<String> awaited() {
        return review.awaited();
    }

    /** The writes that have long waited for signatures, at either end of a link. From any thread. */
    public List<Wait> waits() {
        return waits;
    }

    public Waivers waivers() {
        return waivers;
    }

    /** On a depot, as of the last tick. */
    List<String> depotsOutOfReach() {
        return depotsOutOfReach;
    }

    /** The greatest long while some depot is out of reach. */
    long allInReachSinceMillis() {
        return allInReachSinceMillis;
    }

    /** Whether every depot is in reach, and neither this one nor any that it is linked to is bootstrapped. */
    boolean isRefilledByTrains() {
        return isRefilledByTrains;
    }

    boolean isOnlyDepot() {
        return unsettled.isOnlyDepot();
    }

    boolean isLaggingDepot() {
        return env.isDepot() && state.get() != ReplicaState.CURRENT;
    }

    void add(Session session, WaitSource exchange) {
        exchanges.add(exchange);
        if (!session.kind().servesTrain()) {
            sources.add(session);
        }
    }

    void remove(Session session, WaitSource exchange) {
        exchanges.remove(exchange);
        sources.remove(session);
    }

    public int level() {
        return FeatureLevel.reached(env);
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
