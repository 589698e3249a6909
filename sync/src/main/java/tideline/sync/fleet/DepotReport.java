package tideline.sync.fleet;

import static java.util.Comparator.comparing;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.model.Role;
import tideline.sync.wire.ReportChanges;
import tideline.sync.wire.ReportChanges.Edition;
import tideline.sync.wire.Sighting;

/**
 * What one boot of one depot says of itself and of each replica that it has met. Only that boot changes it, so a sequence
 * number orders its editions, and each entry remembers the number at which it last changed.
 */
final class DepotReport {
    private record Numbered<T>(T value, long sequence) {}

    private final String depot;
    private final long instance;
    private final Map<String, Numbered<Sighting>> sightings = new LinkedHashMap<>();
    private final SequencedMap<Long, Numbered<Edition>> inherited = new LinkedHashMap<>();
    private long sequence;

    /** Worked out when it is asked for, and forgotten at each change that could alter it. */
    private @Nullable List<Long> linkedDepots;

    private long confirmedMillis = Long.MIN_VALUE;

    DepotReport(String depot, long instance) {

        this.depot = depot;
        this.instance = instance;
    }

    String depot() {
        return depot;
    }

    long instance() {
        return instance;
    }

    long sequence() {
        return sequence;
    }

    Edition edition() {
        return new Edition(instance, sequence);
    }

    int size() {
        return sightings.size();
    }

    @Nullable
    Sighting sightingOf(String name) {
        return sightings.get(name) instanceof Numbered<Sighting> entry ? entry.value() : null;
    }

    Stream<Sighting> sightings() {
        return sightings.values().stream().map(Numbered::value);
    }

    Stream<Edition> inherited() {
        return inherited.values().stream().map(Numbered::value);
    }

    /** The boots of the depots that it is linked to, and its own. */
    List<Long> linkedDepots() {
        if (linkedDepots == null) {
            linkedDepots = sightings()
                    .filter(sighting -> sighting.isLinked() && sighting.build().role() == Role.DEPOT)
                    .map(sighting -> sighting.build().instance())
                    .toList();
        }
        return linkedDepots;
    }

    boolean isLinkedTo(DepotReport other) {
        return sightingOf(other.depot) instanceof Sighting sighting
                && sighting.isLinked()
                && sighting.build().instance() == other.instance;
    }

    /** When its depot was last known to be running, and so to stand by it. */
    long confirmedMillis() {
        return confirmedMillis;
    }

    void confirm(long atMillis) {
        confirmedMillis = Math.max(confirmedMillis, atMillis);
    }

    /** A link is reported only when it changes, so it was there for as long as the report was confirmed. */
    long lastSeenMillis(Sighting sighting) {
        return sighting.isLinked() ? confirmedMillis : sighting.heardMillis();
    }

    /** For the depot's own report. */
    void put(Sighting sighting) {
        sequence++;
        keep(sighting);
        trim();
    }

    /** For the depot's own report: takes over what an earlier boot knew, whose links ended with it. */
    void inherit(DepotReport earlier) {
        sequence++;
        earlier.sightings()
                .map(old -> old.isLinked() ? old.as(Sighting.Presence.GONE, earlier.confirmedMillis) : old)
                .filter(old -> !(sightingOf(old.name()) instanceof Sighting own)
                        || (!own.isLinked() && own.heardMillis() < old.heardMillis()))
                .forEach(this::keep);
        Stream.concat(earlier.inherited(), Stream.of(earlier.edition())).forEach(this::noteInherited);
        trim();
    }

    ReportChanges changesAfter(long after, long nowMillis) {
        List<Sighting> changed = valuesAfter(after, sightings)
                .map(sighting -> sighting.shifted(-nowMillis))
                .toList();
        return new ReportChanges(
                depot,
                edition(),
                after,
                nowMillis - confirmedMillis,
                valuesAfter(after, inherited).toList(),
                changed);
    }

    /** @param sentMillis when the changes were taken, by this depot's clock */
    void apply(ReportChanges changes, long sentMillis) {
        sequence = changes.edition().sequence();
        confirm(sentMillis - changes.staleMillis());
        changes.inherited().forEach(this::noteInherited);
        for (Sighting sighting : changes.sightings()) {
            keep(sighting.shifted(sentMillis));
        }
        trim();
    }

    private void keep(Sighting sighting) {
        Numbered<Sighting> before = sightings.put(sighting.name(), new Numbered<>(sighting, sequence));
        if (before == null
                || before.value().isLinked() != sighting.isLinked()
                || !before.value().build().equals(sighting.build())) {
            linkedDepots = null;
        }
    }

    private void noteInherited(Edition edition) {
        inherited.putLast(edition.instance(), new Numbered<>(edition, sequence));
        if (inherited.size() > ReportChanges.MOST_INHERITED) {
            inherited.pollFirstEntry();
        }
    }

    /** After every change. Those gone longest are forgotten first, a tenth at a time. Every copy does so by itself. */
    private void trim() {

        if (size() > ReportChanges.MOST_SIGHTINGS) {
            List<Sighting> forgotten = sightings()
                    .sorted(comparing(Sighting::isLinked).thenComparingLong(Sighting::heardMillis))
                    .limit(size() - ReportChanges.MOST_SIGHTINGS * 9 / 10)
                    .toList();
            forgotten.forEach(sighting -> sightings.remove(sighting.name()));
            linkedDepots = null;
        }
    }

    private static <T> Stream<T> valuesAfter(long after, Map<?, Numbered<T>> entries) {
        return entries.values().stream()
                .filter(entry -> entry.sequence() > after)
                .map(Numbered::value);
    }
}
