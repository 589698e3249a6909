package tideline.log;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;

/**
 * Works out what is missing from a stretch of log of which only some blocks are at hand. Whoever holds the result, and
 * what came before the stretch, can take those blocks in order, and then has all of it. For one thread.
 */
public final class MissingWrites {
    private final CausalContext passed;
    private final List<Tag> missing = new ArrayList<>();

    /** Takes over what came before the stretch. */
    public MissingWrites(CausalContext before) {
        passed = before;
    }

    /** The next block that is at hand. */
    public void pass(TickRanges ranges) {
        for (int i = 0; i < ranges.size(); i++) {
            if (ranges.firstTick(i) > 1) {
                need(new Tag(ranges.clock(i), ranges.firstTick(i) - 1));
            }
        }
        for (Clock opening : ranges.openings()) {
            for (Tag parent : opening.parents()) {
                int index = ranges.indexOf(parent.clock());
                if (index < 0 || ranges.lastTick(index) < parent.tick()) {
                    need(parent);
                }
            }
        }
        passed.add(ranges);
    }

    /** All that is missing so far, given that the log had these writes by now. */
    public ClockMap upTo(ClockMap end) {
        return ClockMap.of(runEndsUpTo(end));
    }

    /** The same, as the last write of each missing run. A clock may have several. */
    List<Tag> runEndsUpTo(ClockMap end) {
        end.heads().forEach(this::need);
        return missing;
    }

    private void need(Tag tag) {
        if (!passed.covers(tag)) {
            missing.add(tag);
            passed.add(tag);
        }
    }
}
