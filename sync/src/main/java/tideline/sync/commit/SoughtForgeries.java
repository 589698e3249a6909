package tideline.sync.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.sync.model.Role;
import tideline.sync.wire.Peer;

/**
 * {@link ExposedWrites} whose tags have turned out to name other writes somewhere. This replica's own are written again at
 * once, but the others can be had only from a peer on their side, and no map says which those are. So each depot that links
 * is asked once, as is the peer that showed the claim, over as many links as that takes.
 */
final class SoughtForgeries {
    private static final int MOST_SPANS = 64;

    /** @param comparedThrough by the peer's name */
    private record Search(TickSpan span, Map<String, Long> comparedThrough) {}

    private final List<Search> searches = new ArrayList<>();

    void add(TickSpan span) {
        searches.add(new Search(span, new HashMap<>()));
        searches.subList(0, Math.max(0, searches.size() - MOST_SPANS)).clear();
    }

    /** The peer need not be asked about the ticks before these, which are the end of some span. */
    void noteLeft(Peer peer, TickSpan left) {
        for (Search search : searches) {
            if (search.span().after(left.afterTick()).equals(left)) {
                search.comparedThrough().merge(peer.name(), left.afterTick(), Math::max);
            }
        }
    }

    /** @param unsettled leaves out the ticks whose other writes some peer has already given */
    @Nullable
    TickSpan nextAt(Peer peer, UnaryOperator<TickSpan> unsettled, Predicate<TickSpan> isHeld) {
        for (Search search : searches) {
            Long through = search.comparedThrough().get(peer.name());
            TickSpan left = unsettled.apply(
                    through == null ? search.span() : search.span().after(through));
            if ((through != null || peer.role() == Role.DEPOT) && !left.isEmpty() && isHeld.test(left)) {
                return left;
            }
        }
        return null;
    }
}
