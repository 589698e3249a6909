package tideline.sync.host;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.store.api.StoreDamagedException;

/**
 * Whether anything has found the store damaged. That only fails the work which needed those bytes: the scrubber alone
 * decides when the store is replaced. Each file has its own account, so that one's passing fault clears no other's. Thread-safe.
 */
public final class StoreHealth {
    /** Many refusals pass, so one counts as lasting only once it has been met again and again for this long. */
    private static final long LASTING_MILLIS = 30_000;

    private static final int LASTING_TIMES = 3;

    /** For a refusal that cannot be asked for again, since its place is unknown. */
    private static final long FORGOTTEN_MILLIS = 120_000;

    private record Finding(StoreDamagedException damage, long firstMillis, long lastMillis, long times) {
        boolean isLasting() {
            return !damage.mayPass() || (times >= LASTING_TIMES && lastMillis - firstMillis >= LASTING_MILLIS);
        }

        Finding followedBy(Finding next) {
            return damage.mayPass() ? new Finding(next.damage, firstMillis, next.lastMillis, times + 1) : this;
        }
    }

    private final Loop loop;
    private final Map<String, Finding> byPlace = new LinkedHashMap<>();

    StoreHealth(Loop loop) {
        this.loop = loop;
    }

    public synchronized void note(StoreDamagedException found) {
        forgetOld();
        byPlace.merge(found.place(), new Finding(found, loop.nowMillis(), loop.nowMillis(), 1), Finding::followedBy);
    }

    /** The disk has given what it had refused. Two short faults must not add up to one that has lasted. */
    public synchronized void notePassed(StoreDamagedException refusal) {
        byPlace.computeIfPresent(
                refusal.place(), (_, finding) -> finding.damage().mayPass() ? null : finding);
    }

    /** One that is lasting, if any is. Null if there is none. */
    public synchronized @Nullable StoreDamagedException damage() {
        forgetOld();
        return byPlace.values().stream()
                .max(Comparator.comparing(Finding::isLasting))
                .map(Finding::damage)
                .orElse(null);
    }

    /** One for each file. */
    public synchronized List<StoreDamagedException> allDamage() {
        forgetOld();
        return byPlace.values().stream().map(Finding::damage).toList();
    }

    public synchronized boolean isLasting() {
        return byPlace.values().stream().anyMatch(Finding::isLasting);
    }

    private void forgetOld() {
        byPlace.values()
                .removeIf(finding -> !finding.isLasting()
                        && finding.damage().readsAgain() == null
                        && loop.nowMillis() - finding.lastMillis() >= FORGOTTEN_MILLIS);
    }
}
