package tideline.sync.commit;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;

/**
 * Follows one of this replica's own maps, and says what it covers. Those maps move thousands of times a second, so a
 * {@link CausalContext} is built only for the rare question that the heads cannot answer.
 */
public final class TrackedMap {
    private final Lineage lineage;
    private final Supplier<ClockMap> source;
    private ClockMap covered = ClockMap.EMPTY;
    private @Nullable CausalContext causalContext;

    public TrackedMap(Lineage lineage, Supplier<ClockMap> source) {
        this.lineage = lineage;
        this.source = source;
    }

    public boolean covers(Tag tag) {
        return covers(source.get(), tag.clock(), tag.tick());
    }

    /** The index of the first head of {@code target}, from {@code index} on, that is not held; or else its size. */
    public int firstMissing(ClockMap target, int index) {
        ClockMap map = source.get();
        while (index < target.size() && covers(map, target.clock(index), target.tick(index))) {
            index++;
        }
        return index;
    }

    @SuppressWarnings("ReferenceEquality") // Maps are immutable, and comparing contents would cost what it saves.
    private boolean covers(ClockMap map, long clock, long tick) {
        long head = map.headTick(clock);
        if (head > 0 || !lineage.knows(clock)) {
            return head >= tick;
        }
        if (causalContext == null || covered != map) {
            covered = map;
            causalContext = new CausalContext(lineage, map);
        }
        return causalContext.covers(clock, tick);
    }
}
