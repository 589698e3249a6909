package tideline.sync.scrub;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tideline.store.api.StoreDamagedException;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Role;
import tideline.sync.wire.Message.StoreUnsound;
import tideline.sync.wire.Peer;

/**
 * Decides when a damaged store is given up, which is done whole. Until the log or a linked peer can supply all of it, the
 * replica is better off with what it has: a train in a tunnel would otherwise trade one bad block for an empty database.
 */
final class StoreReplacement {
    private static final long READ_AGAIN_MILLIS = 2_000;

    private enum Phase {
        WAITING,
        /** The store's fault may not be the only one. */
        CHECKING_LOG,
        LOG_CHECKED,
        GIVEN_UP
    }

    private final Environment env;
    private final Map<Peer, Long> toldMillis = new LinkedHashMap<>();
    private final Set<Peer> unsound = new LinkedHashSet<>();

    /** For each damaged file, whether what was reported of it may pass. */
    private final Map<String, Boolean> reported = new HashMap<>();

    private Phase phase = Phase.WAITING;
    private long readAgainMillis = Long.MIN_VALUE;

    StoreReplacement(Environment env) {
        this.env = env;
    }

    /** @param holdCutoff whether some of the linked peers hold, between them, all which the log cannot give */
    void onTimer(Supplier<List<Peer>> linked, Predicate<Predicate<Peer>> holdCutoff) {
        if (!(env.storeHealth().damage() instanceof StoreDamagedException damage)) {
            reported.clear();
            retractFromOne();
            return;
        }
        String problem = String.valueOf(damage.getMessage());
        List<StoreDamagedException> all = env.storeHealth().allDamage();
        all.forEach(this::reportIfNew);
        if (env.nowMillis() >= readAgainMillis) {
            readAgainMillis = Long.MAX_VALUE;
            readAgain(all.stream().filter(each -> each.readsAgain() != null).iterator());
        }
        tellOfDamage(linked);
        if (env.storeHealth().isLasting()) {
            boolean canBeRefilled = env.log().servable().oldest().isEmpty() || holdCutoff.test(this::seemsSound);
            phase = switch (phase) {
                case WAITING -> canBeRefilled ? checkLog() : phase;
                case LOG_CHECKED -> canBeRefilled ? giveUp(problem) : Phase.WAITING;
                case CHECKING_LOG, GIVEN_UP -> phase;
            };
        }
    }

    /** Even of a refusal that may pass, since a peer could be wiped on the strength of this store before it has lasted. */
    void tellOfDamage(Supplier<List<Peer>> linked) {
        if (env.storeHealth().damage() != null) {
            linked.get().forEach(this::tell);
        }
    }

    void onUnsound(Peer peer) {
        unsound.add(peer);
    }

    void forget(Peer gone) {
        toldMillis.remove(gone);
        unsound.remove(gone);
    }

    /** That word holds for as long as its link, so the links end, though not all at once. */
    private void retractFromOne() {
        toldMillis.keySet().stream()
                .min(Comparator.comparing(peer -> peer.role() != Role.DEPOT))
                .ifPresent(peer -> {
                    toldMillis.remove(peer);
                    peer.drop("the store can be read again");
                });
    }

    private void reportIfNew(StoreDamagedException damage) {
        if (!Objects.equals(reported.put(damage.place(), damage.mayPass()), damage.mayPass())) {
            env.report(new ReplicaEvent.StoreDamaged(String.valueOf(damage.getMessage())));
        }
    }

    /** One file at a time, since each may be read whole, and the lane has other work. */
    private void readAgain(Iterator<StoreDamagedException> refusals) {
        if (!refusals.hasNext()) {
            readAgainMillis = env.nowMillis() + READ_AGAIN_MILLIS;
            return;
        }
        StoreDamagedException refusal = refusals.next();
        BooleanSupplier read = Objects.requireNonNull(refusal.readsAgain());
        env.offloadOptional(Lane.UPKEEP, "scrubbing", read::getAsBoolean, answered -> {
            if (answered.orElse(false)) {
                env.storeHealth().notePassed(refusal);
                reported.remove(refusal.place());
                phase = phase == Phase.LOG_CHECKED ? Phase.WAITING : phase;
            } else {
                env.storeHealth().note(refusal);
            }
            readAgain(refusals);
        });
    }

    private void tell(Peer peer) {
        if (toldMillis.putIfAbsent(peer, env.nowMillis()) == null) {
            peer.send(new StoreUnsound());
        }
    }

    /** Two replicas must not each give up its store on the strength of the other's, so each first says what it has found. */
    private boolean seemsSound(Peer peer) {
        return !unsound.contains(peer) && toldMillis.get(peer) instanceof Long told && peer.hasHadItsSaySince(told);
    }

    private Phase checkLog() {
        env.offloadOptional(
                Lane.UPKEEP,
                "scrubbing",
                env.log()::checkAll,
                done -> phase = done.isPresent() ? Phase.LOG_CHECKED : Phase.WAITING);
        return Phase.CHECKING_LOG;
    }

    private Phase giveUp(String problem) {
        env.report(new ReplicaEvent.StoreGivenUp(problem));
        return Phase.GIVEN_UP;
    }
}
