package tideline.sync.fork;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import tideline.clock.CausalContext;
import tideline.clock.TickSet;
import tideline.record.Key;
import tideline.record.Write;
import tideline.store.api.View;
import tideline.sync.fork.RecordProbe.Finding;

/**
 * Judges those of a refilled replica's own writes of which their records show nothing, since tombstones have been reclaimed.
 * They belong to a fork if their clock is proved to have forked, and no later write from before that fork stands.
 */
final class UntracedWrites {
    private UntracedWrites() {}

    /**
     * Reads the whole store if there are any such writes. Blocks.
     *
     * @param forEachWrite gives the writes, all of whose tags the view shows
     */
    static TickSet forkedAmong(Consumer<Consumer<Write>> forEachWrite, View view, CausalContext reclaimed) {
        var records = new RecordOutlines(view, List.of());
        Function<Write, Finding> finding =
                write -> RecordProbe.find(RecordProbe.withDigests(write), records, reclaimed);
        var untraced = new TickSet();
        var standing = new TickSet();
        Map<Long, Long> firstForkedTicks = new HashMap<>();
        Consumer<Write> noteForked =
                write -> firstForkedTicks.merge(write.tag().clock(), write.tag().tick(), Math::min);
        forEachWrite.accept(write -> {
            long tick = write.tag().tick();
            switch (finding.apply(write)) {
                case UNKNOWN -> untraced.add(write.tag().clock(), tick, tick);
                case STANDS -> standing.add(write.tag().clock(), tick, tick);
                case LACKED -> noteForked.accept(write);
                case REPLACED -> {}
            }
        });
        if (untraced.isEmpty()) {
            return untraced;
        }
        List<TickIndex> indexes = indexesOf(untraced, view);
        forEachWrite.accept(write -> {
            if (indexes.stream().anyMatch(index -> index.hasRivalOf(write))) {
                noteForked.accept(write);
            }
        });
        var forked = new TickSet();
        untraced.lastTags().heads().forEach(last -> {
            if (firstForkedTicks.get(last.clock()) instanceof Long firstForked) {
                forked.add(last.clock(), lastBefore(firstForked, last.clock(), standing) + 1, last.tick());
            }
        });
        return untraced.within(forked);
    }

    private static long lastBefore(long tick, long clock, TickSet ticks) {
        return ticks.spans().stream()
                .filter(span -> span.clock() == clock && span.lastTick() < tick)
                .mapToLong(TickSet.Span::lastTick)
                .max()
                .orElse(0);
    }

    private static List<TickIndex> indexesOf(TickSet ticks, View view) {
        int mostTicks = TickIndex.MOST_TICKS / ticks.lastTags().size();
        List<TickIndex> indexes = ticks.lastTags().heads().stream()
                .map(last ->
                        new TickSpan(last.clock(), ticks.firstAmong(last.clock(), 1, last.tick()) - 1, last.tick()))
                .map(span -> new TickIndex(span, mostTicks))
                .toList();
        Key last = null;
        do {
            last = TickIndex.fillSome(indexes, view, last);
        } while (last != null);
        return indexes;
    }
}
