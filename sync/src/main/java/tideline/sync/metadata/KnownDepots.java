package tideline.sync.metadata;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import tideline.sync.host.Environment;
import tideline.sync.metadata.ReplicaMetadata.KnownDepot;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.Resume;

/**
 * The other depots that a depot has lately been linked to, whoever dialled. They are saved in the {@link ReplicaMetadata}, since a
 * depot that restarts during a partition must still know whom it is missing. One is forgotten once this replica has
 * gone without it for the log's retention. That is counted in running time, over all restarts, which no wrong wall clock
 * can shorten.
 */
public final class KnownDepots {
    /** An absence is saved in so many steps of the retention, and a restart loses less than one. */
    private static final int STEPS = 32;

    private record Sighting(int version, long atMillis, boolean isLinked) {}

    private final Environment env;
    private final SortedMap<String, Sighting> byName = new TreeMap<>();

    /** By this run. They are no longer waited for, but may only be beyond a long partition. */
    private final Set<String> forgotten = new HashSet<>();

    public KnownDepots(Environment env, List<KnownDepot> saved) {
        this.env = env;
        for (KnownDepot depot : saved) {
            byName.put(depot.name(), new Sighting(depot.version(), env.nowMillis() - depot.absentMillis(), false));
        }
    }

    /** Called as a link comes up, and as it ends. */
    public void note(String name, int version, boolean isLinked) {
        forgotten.remove(name);
        byName.put(name, new Sighting(version, env.nowMillis(), isLinked));
    }

    public void forgetLongAbsent() {
        long sinceMillis = env.nowMillis() - env.log().limits().retentionMillis();
        byName.forEach((name, depot) -> {
            if (!depot.isLinked() && depot.atMillis() <= sinceMillis) {
                forgotten.add(name);
            }
        });
        byName.keySet().removeAll(forgotten);
    }

    /** An operator has said that it is gone for good. */
    public void retire(String name) {
        byName.remove(name);
        forgotten.remove(name);
    }

    public boolean isAnyAbsent() {
        return byName.values().stream().anyMatch(depot -> !depot.isLinked());
    }

    /** False if this run has known none. Having forgotten them all does not make it so. */
    public boolean areAllAbsent() {
        return !(forgotten.isEmpty() && byName.isEmpty())
                && byName.values().stream().noneMatch(Sighting::isLinked);
    }

    /** An older one would take a snapshot from a train that had a compacted transfer, and force one on its own trains. */
    public boolean allKnowOfCompacting() {
        return byName.values().stream().allMatch(depot -> depot.version() >= Message.firstVersionWith(Resume.class));
    }

    public List<KnownDepot> all() {
        return byName.entrySet().stream()
                .map(depot ->
                        new KnownDepot(depot.getKey(), depot.getValue().version(), roughAbsence(depot.getValue())))
                .toList();
    }

    private long roughAbsence(Sighting depot) {
        long stepMillis = Math.max(1, env.log().limits().retentionMillis() / STEPS);
        return depot.isLinked() ? 0 : (env.nowMillis() - depot.atMillis()) / stepMillis * stepMillis;
    }
}
