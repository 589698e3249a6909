package tideline.clock;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a clock is a given train's own, as one link presents them. A thief could otherwise open, under its own name,
 * a clock that another writer is using and that this replica has yet to hear of.
 */
public final class OwnClocks {
    private static final int MOST_UNBOUND = 4_096;

    private final Lineage lineage;

    /** The writers of clocks from earlier releases, whose ids name nobody, that are not yet in the lineage. */
    private final Map<Long, String> unbound = new HashMap<>();

    public OwnClocks(Lineage lineage) {
        this.lineage = lineage;
    }

    /** @param opening the clock's definition, if it comes with these writes */
    public boolean isOwn(String writer, long clock, @Nullable Clock opening) {
        if (lineage.writerOf(clock) instanceof String known) {
            return known.equals(writer);
        }
        if (opening != null && !opening.writer().equals(writer)) {
            return false;
        }
        if (Clock.isBound(clock, writer) || writer.equals(unbound.get(clock))) {
            return true;
        }
        boolean isNobodyElses = opening != null
                && unbound.size() < MOST_UNBOUND
                && lineage.writers().stream().noneMatch(other -> Clock.isBound(clock, other));
        return isNobodyElses && unbound.putIfAbsent(clock, writer) == null;
    }
}
