package tideline.sync.catchup;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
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

    /** Those of whose writes it lacks some. Any head of theirs may be one that seems here to stand for those. */
    private Set<String> doubtedWriters = Set.of();

    MapFootnotes(Lineage lineage) {
        this.lineage = lineage;
    }

    /** Those of the heads that the peer has yet to be asked about. It now will be. */
    List<Tag> toAskAbout(List<Tag> heads) {
        List<Tag> unexplained = heads.stream().filter(this::isUnexplained).toList();
        explainedHeads = unexplained.isEmpty() ? explainedHeads : ClockMap.of(heads);
        return unexplained;
    }

    boolean explainAll(List<Tag> heads) {
        return heads.stream().noneMatch(this::isUnexplained);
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
        doubtedWriters = writes.heads().stream()
                .map(write -> lineage.require(write.clock()).writer())
                .collect(Collectors.toSet());
    }

    /** The writes that the peer has said that it holds, beside its maps. */
    ClockMap alsoHeld() {
        return ancestry.union(ancestors);
    }

    /** One of the peer's maps, without the heads that might here stand for a write that it lacks. */
    ClockMap safePartOf(ClockMap map) {
        return doubtedWriters.isEmpty() ? map : map.where(head -> !isMisleading(head));
    }

    boolean isAnyMisleading(ClockMap map) {
        return safePartOf(map).size() < map.size();
    }

    boolean hasDoubts() {
        return !doubtedWriters.isEmpty();
    }

    private boolean isUnexplained(Tag head) {
        return explainedHeads.headTick(head.clock()) == 0;
    }

    private boolean isMisleading(Tag head) {
        return lineage.writerOf(head.clock()) instanceof String writer && doubtedWriters.contains(writer);
    }
}
