package tideline.sync.health;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tideline.sync.model.ReplicaHealth;
import tideline.sync.wire.HealthMessage;
import tideline.sync.wire.HealthMessage.Entry;

/**
 * This replica's own health, and on a depot the latest that is known of every other. Depots pass on each entry that they
 * accept. All of them rank entries in the same order, so that ends. It is not saved: a depot that restarts hears it again.
 * On the loop.
 */
public final class HealthTable {
    /** An entry from further ahead would outrank the truth for as long. */
    private static final long MOST_LEAD_MILLIS = 24 * 3_600_000;

    private static final Comparator<Entry> RANK = comparingLong(Entry::heardMillis)
            .thenComparing(entry -> entry.health().toString());

    private record Row(Entry entry, long change) {}

    private final String ownName;
    private final LongSupplier wallMillis;

    /** In the order of their changes. At the bound, a first-hand entry displaces the one that has not changed for longest. */
    private final SequencedMap<String, Row> rows = new LinkedHashMap<>();

    private @Nullable ReplicaHealth own;
    private long changes;

    public HealthTable(String ownName, LongSupplier wallMillis) {
        this.ownName = ownName;
        this.wallMillis = wallMillis;
    }

    public void noteOwn(ReplicaHealth health) {
        own = own == null || health.differsNotablyFrom(own) ? health : own;
        noteFirstHand(ownName, own);
    }

    public Map<String, ReplicaHealth> byName() {
        return rows.values().stream().map(Row::entry).collect(toUnmodifiableMap(Entry::name, Entry::health));
    }

    /** As of its last notable change. Null until the host has told. */
    @Nullable
    ReplicaHealth own() {
        return own;
    }

    /** What a replica says of itself replaces what is held, whatever the wall clocks say. */
    void noteFirstHand(String name, ReplicaHealth health) {
        Entry held = credible(name);
        if (held == null) {
            put(new Entry(name, wallMillis.getAsLong(), health));
        } else if (!held.health().equals(health)) {
            put(new Entry(name, Math.max(wallMillis.getAsLong(), held.heardMillis() + 1), health));
        }
    }

    void noteRelayed(Entry entry) {
        // Making room would let a forgotten entry be accepted again, and so go round the depots for ever.
        boolean hasRoom = rows.size() < HealthMessage.MOST_ENTRIES || rows.containsKey(entry.name());
        if (hasRoom
                && isCredible(entry)
                && !(credible(entry.name()) instanceof Entry held
                        && (held.equals(entry) || RANK.compare(held, entry) >= 0))) {
            put(entry);
        }
    }

    long changes() {
        return changes;
    }

    List<Entry> changedAfter(long change) {
        return rows.reversed().values().stream()
                .takeWhile(row -> row.change() > change)
                .map(Row::entry)
                .toList()
                .reversed();
    }

    private @Nullable Entry credible(String name) {
        return rows.get(name) instanceof Row row && isCredible(row.entry()) ? row.entry() : null;
    }

    private boolean isCredible(Entry entry) {
        return entry.heardMillis() <= wallMillis.getAsLong() + MOST_LEAD_MILLIS;
    }

    private void put(Entry entry) {
        rows.putLast(entry.name(), new Row(entry, ++changes));
        if (rows.size() > HealthMessage.MOST_ENTRIES) {
            rows.pollFirstEntry();
        }
    }
}
