package tideline.sync.catchup;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;

/**
 * What one peer has said about how its maps are to be read. They may stand for more than they seem to, since they have
 * clocks that are unknown here. Or for less, since a thief has had a clock defined in two ways.
 *
 * <p>None of this enters the lineage, where it would be kept for good, and be believed of every other peer.
 */
final class MapFootnotes {
    /** Twice what one answer has. Without the rest, the peer is only sent writes that it holds. */
    private static final int MOST_HELD = 20_000;

    private final Lineage lineage;
    private ClockMap ancestry = ClockMap.EMPTY;
    private ClockMap explainedHeads = ClockMap.EMPTY;
    private ClockMap ancestors = ClockMap.EMPTY;

    /** By writer, since only a head of the same writer can seem to stand for one. */
    private final Map<String, List<Tag>> lacking = new HashMap<>();

    MapFootnotes(Lineage lineage) {
        this.lineage = lineage;
    }

    /** Those of the heads that the peer has yet to be asked about. It now will be. */
    List<Tag> toAskAbout(List<Tag> heads) {
        List<Tag> unexplained = heads.stream()
                .filter(head -> explainedHeads.headTick(head.clock()) == 0)
                .toList();
        explainedHeads = unexplained.isEmpty() ? explainedHeads : ClockMap.of(heads);
        return unexplained;
    }

    /** The inquiry was given up before its answer came. */
    void forgetInquiry() {
        explainedHeads = ClockMap.EMPTY;
    }

    /** The peer holds these clocks, and so their parents. The latest answers count, and of each its latest clocks. */
    void noteAncestry(List<Clock> clocks) {
        ClockMap parents = ClockMap.of(clocks.reversed().stream()
                .flatMap(clock -> clock.parents().stream())
                .limit(MOST_HELD)
                .toList());
        if (ancestry.size() + parents.size() > MOST_HELD) {
            // Those that are known here say the most, and come to about one for each writer.
            ancestry = ancestry.where(tag -> lineage.knows(tag.clock())).join(ClockMap.EMPTY, lineage);
        }
        ancestry = ancestry.size() > MOST_HELD ? parents : ancestry.union(parents);
    }

    void noteAncestors(ClockMap writes) {
        ancestors = writes;
    }

    /** @param writes all of them known here */
    void noteLacking(ClockMap writes) {
        lacking.clear();
        for (Tag write : writes.heads()) {
            lacking.computeIfAbsent(Objects.requireNonNull(lineage.writerOf(write.clock())), _ -> new ArrayList<>())
                    .add(write);
        }
    }

    /** The writes that the peer has said that it holds, beside its maps. */
    ClockMap alsoHeld() {
        return ancestry.union(ancestors);
    }

    /** One of the peer's maps, without the heads that would here stand for a write that it lacks. */
    ClockMap safePartOf(ClockMap map) {
        return lacking.isEmpty() ? map : map.where(head -> !isMisleading(head));
    }

    boolean isAnyMisleading(ClockMap map) {
        return safePartOf(map).size() < map.size();
    }

    boolean hasDoubts() {
        return !lacking.isEmpty();
    }

    private boolean isMisleading(Tag head) {
        return lineage.writerOf(head.clock()) instanceof String writer
                && lacking.get(writer) instanceof List<Tag> writes
                && writes.stream().anyMatch(new CausalContext(lineage, ClockMap.of(List.of(head)))::covers);
    }
}
