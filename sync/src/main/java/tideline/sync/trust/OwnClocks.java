package tideline.sync.trust;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.Clock;
import tideline.clock.Lineage;

/**
 * Tells whether a clock is a given train's own, as one link presents them. A thief could otherwise open, under its own name,
 * a clock that another writer is using and that this replica has yet to hear of.
 *
 * <p>An id from an earlier release names nobody, so it passes only once it has been held against every member's name.
 */
final class OwnClocks {
    private static final int MOST_UNBOUND = 16_384;

    private final Trust trust;
    private final Lineage lineage;

    /** The writers of clocks from earlier releases, whose ids name nobody. */
    private final Map<Long, String> unbound = new HashMap<>();

    OwnClocks(Trust trust) {
        this.trust = trust;
        lineage = trust.env().lineage();
    }

    /** @param opening the clock's definition, if it comes with these writes */
    boolean isOwn(String writer, long clock, @Nullable Clock opening) {
        // The lineage alone proves nothing, since any peer can add to it.
        String said =
                lineage.writerOf(clock) instanceof String known ? known : opening == null ? null : opening.writer();
        if (said != null && !said.equals(writer)) {
            return false;
        }
        if (Clock.isBound(clock, writer) || writer.equals(unbound.get(clock))) {
            return true;
        }
        boolean isNobodyElses = said != null
                && unbound.size() < MOST_UNBOUND
                && lineage.writers().stream().noneMatch(other -> Clock.isBound(clock, other))
                && (trust.env().logged().covers(clock, 1) || trust.fitsNoMember(clock));
        return isNobodyElses && unbound.putIfAbsent(clock, writer) == null;
    }
}
