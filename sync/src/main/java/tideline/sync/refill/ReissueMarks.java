package tideline.sync.refill;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.record.origin.Reissue;

/** Finds the copies of reissued writes by their {@linkplain Reissue#markClock marks}. For one thread at a time. */
final class ReissueMarks {
    private final Lineage lineage;

    /** Only such a clock can have copies. */
    private final List<Clock> parentless = new ArrayList<>();

    private int clocksSeen;

    ReissueMarks(Lineage lineage) {
        this.lineage = lineage;
    }

    /** Gives the first original and the last held copy of each run that may have some of these originals. */
    void forEachRun(TickSet originals, CausalContext held, BiConsumer<Tag, Tag> action) {
        for (; clocksSeen < lineage.size(); clocksSeen++) {
            if (lineage.get(clocksSeen) instanceof Clock clock
                    && clock.parents().isEmpty()) {
                parentless.add(clock);
            }
        }
        for (TickSet.Span span : originals.spans()) {
            for (Clock clock : parentless) {
                LongPredicate isMarked = tick ->
                        held.covers(Reissue.markClock(clock.writer(), new Tag(span.clock(), tick), clock.id()), 1);
                long copies = held.tickOf(clock.id());
                if (copies > 0 && isMarked.test(0)) {
                    // The reissuer may have had more of the originals, or fewer, or have had them in another order.
                    LongStream.rangeClosed(Math.max(1, span.firstTick() - copies + 1), span.lastTick())
                            .filter(isMarked)
                            .forEach(first -> action.accept(new Tag(span.clock(), first), new Tag(clock.id(), copies)));
                }
            }
        }
    }
}
