package tideline.sync.commit;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import tideline.record.Edit;
import tideline.record.Precondition;
import tideline.sync.host.Environment;

/**
 * Stands in for {@linkplain tideline.record.Write#isSparing sparing writes} while some member cannot read them. A clock then
 * has room for one value in a field. So if the running clock's value has lost a conflict, the next write to that field opens
 * a new clock.
 *
 * <p>Every replica remembers every clock for ever, and programs that contend for a field could open several a second. So
 * once the fleet has many clocks, writes without a condition may open only a few a day. On the loop.
 */
final class SpareClocks {
    private static final int MANY_CLOCKS = 1_000;
    private static final int MOST_A_DAY = 8;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final Environment env;
    private final Deque<Long> openedMillis = new ArrayDeque<>();

    SpareClocks(Environment env) {
        this.env = env;
    }

    /** Marks the edits for which no clock may be opened. */
    List<Edit> limit(List<Edit> edits) {
        if (env.runningClock().maySpare()
                || openedMillis.size() < MOST_A_DAY
                || env.nowMillis() - openedMillis.getFirst() >= DAY_MILLIS
                || env.lineage().size() < MANY_CLOCKS) {
            return edits;
        }
        return edits.stream()
                .map(edit -> edit.precondition() instanceof Precondition.None ? edit.withoutSparing() : edit)
                .toList();
    }

    /** For the next commit. */
    void open() {
        env.runningClock().spend();
        openedMillis.add(env.nowMillis());
        if (openedMillis.size() > MOST_A_DAY) {
            openedMillis.remove();
        }
    }
}
