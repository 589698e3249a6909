package tideline.sync.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tideline.sync.host.Environment;
import tideline.sync.metadata.ReplicaMetadata.KnownDepot;
import tideline.sync.wire.Membership;

/**
 * The other depots that this replica knows of. They are saved in the {@link ReplicaMetadata}, since a depot that restarts
 * during a partition must still know whom it is missing.
 *
 * <p>A depot's <em>fellows</em> are those that it has been linked to, whoever dialled. One stays a fellow until it is
 * retired or revoked, but is no longer expected back once this replica has gone without it for the log's retention. That
 * is counted in running time, over all restarts, which no wrong wall clock can shorten.
 *
 * <p>Others are known by hearsay: a train has them from its depot, and passes them on to a depot that has lost its disk.
 */
public final class KnownDepots {
    /** Stands for the depots that called this one while it ran 0.1.0, which saved no names. */
    public static final String UNNAMED = "unnamed-depot";

    /** An absence is saved in so many steps of the retention, and a restart loses less than one. */
    private static final int STEPS = 32;

    /** In place of the version of a link. */
    private static final int HEARSAY = 0;

    /** @param certificate its own, or that of whoever told of it */
    private record Sighting(int version, long atMillis, boolean isLinked, String certificate) {
        boolean isFellow() {
            return version != HEARSAY;
        }
    }

    private final Environment env;
    private final SortedMap<String, Sighting> byName = new TreeMap<>();

    /** They count for nothing, but are kept, since a retirement may turn out to have been a thief's. */
    private final SortedMap<String, Sighting> retired = new TreeMap<>();

    private final List<String> revoked = new ArrayList<>();

    public KnownDepots(Environment env, List<KnownDepot> saved) {
        this.env = env;
        for (KnownDepot depot : saved) {
            long atMillis = env.nowMillis() - depot.absentMillis();
            if (depot.name().equals(UNNAMED)
                    && !(env.isDepot() && env.settings().peers().isEmpty())) {
                continue;
            }
            // A train that was seeded from a depot's backup has no fellows, and must drop the names that its depot has
            // dropped.
            int version = env.isDepot() ? depot.version() : HEARSAY;
            put(depot.name(), new Sighting(version, atMillis, false, depot.certificate()));
        }
    }

    /** Called as a link comes up, and as it ends. */
    public void note(Claim.Holder depot, int version, boolean isLinked) {
        put(depot.name(), new Sighting(version, env.nowMillis(), isLinked, depot.certificate()));
    }

    /** For when a depot that is not restoring is linked. Any other may have nothing to tell. */
    public void forgetUnnamed() {
        byName.remove(UNNAMED);
        retired.remove(UNNAMED);
    }

    public void hearOf(List<String> names, Claim.Holder teller) {
        names.stream()
                .filter(name -> !byName.containsKey(name) && !retired.containsKey(name))
                .forEach(name -> put(name, new Sighting(HEARSAY, env.nowMillis(), false, teller.certificate())));
    }

    public void forgetHearsay() {
        byName.values().removeIf(depot -> !depot.isFellow());
        retired.values().removeIf(depot -> !depot.isFellow());
    }

    /**
     * Forgets those that are revoked, and sets aside those that are retired. A train keeps its names though its depot is revoked, which is the first step
     * in replacing that depot, and so just when they are needed.
     */
    public void review(Predicate<String> isRetired) {
        if (!env.isDepot()) {
            return;
        }
        byName.putAll(retired);
        retired.clear();
        byName.entrySet().removeIf(entry -> {
            boolean isRevoked = !entry.getValue().isLinked()
                    && env.host().revocations().isRevoked(entry.getValue().certificate());
            if (isRevoked && entry.getValue().isFellow()) {
                revoked.add(entry.getKey());
            }
            return isRevoked;
        });
        byName.forEach((name, depot) -> {
            if (!depot.isLinked() && isRetired.test(name)) {
                retired.put(name, depot);
            }
        });
        byName.keySet().removeAll(retired.keySet());
    }

    /** The fellows that have been forgotten as revoked since the last call. */
    public List<String> takeRevoked() {
        List<String> names = List.copyOf(revoked);
        revoked.clear();
        return names;
    }

    public List<String> names() {
        return List.copyOf(byName.keySet());
    }

    public boolean hasFellows() {
        return byName.values().stream().anyMatch(Sighting::isFellow);
    }

    public boolean isAnyLinked() {
        return byName.values().stream().anyMatch(Sighting::isLinked);
    }

    public boolean isAnyAbsent() {
        return expected().anyMatch(depot -> !depot.isLinked());
    }

    public List<KnownDepot> all() {
        return Stream.concat(byName.entrySet().stream(), retired.entrySet().stream())
                .map(entry -> describe(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** A folder that was seeded from a fellow's backup lists this depot itself. */
    private void put(String name, Sighting depot) {
        retired.remove(name);
        if (byName.size() + retired.size() >= Membership.MOST_DEPOTS - 1 && !byName.containsKey(name)) {
            retired.pollFirstEntry();
        }
        if (!name.equals(env.name()) && (byName.size() < Membership.MOST_DEPOTS - 1 || byName.containsKey(name))) {
            byName.put(name, depot);
        }
    }

    private Stream<Sighting> expected() {
        return byName.values().stream().filter(depot -> depot.isFellow() && absentMillis(depot) < retentionMillis());
    }

    private KnownDepot describe(String name, Sighting depot) {
        long stepMillis = Math.max(1, retentionMillis() / STEPS);
        long absentMillis = absentMillis(depot);
        long roughMillis =
                absentMillis < retentionMillis() ? absentMillis / stepMillis * stepMillis : retentionMillis();
        return new KnownDepot(name, depot.version(), roughMillis, depot.certificate());
    }

    private long absentMillis(Sighting depot) {
        return depot.isLinked() || !depot.isFellow() ? 0 : env.nowMillis() - depot.atMillis();
    }

    private long retentionMillis() {
        return env.log().limits().retentionMillis();
    }
}
