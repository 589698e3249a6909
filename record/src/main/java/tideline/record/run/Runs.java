package tideline.record.run;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import tideline.clock.ClockMap;
import tideline.record.block.DecodedBlock;
import tideline.record.block.Dictionary;
import tideline.record.block.LogStretch;
import tideline.record.block.Row;
import tideline.record.range.RangeSet;

/** Makes runs, from blocks or from shorter runs. */
public final class Runs {
    private Runs() {}

    /**
     * Sorts consecutive blocks of a log. The caller bounds them, since all are in memory at once.
     *
     * @param start the log's map before the blocks
     */
    public static Run sort(ClockMap start, List<DecodedBlock> blocks, Dictionary dictionary) {
        List<SortedWrites.Part> parts = blocks.stream()
                .map(block -> new SortedWrites.Part(block, block.ranges()))
                .toList();
        return new SortedWrites(start, parts, RangeSet.ALL).slice(RangeSet.ALL, dictionary);
    }

    /**
     * Merges consecutive runs, with one section of each decoded at a time.
     *
     * @throws tideline.base.bytes.MalformedException if one does not start where the one before it ends, or is damaged
     */
    public static Run join(List<Run> runs, Dictionary dictionary) {
        var joined = new RunBuilder(
                LogStretch.join(runs.stream().map(run -> run.head().stretch()).toList()), dictionary);
        Queue<Cursor> cursors = new PriorityQueue<>(Comparator.comparing(Cursor::row, Row.ORDER));
        runs.stream().map(Cursor::new).filter(Cursor::advance).forEach(cursors::add);
        while (cursors.poll() instanceof Cursor lowest) {
            joined.add(lowest.row());
            if (lowest.advance()) {
                cursors.add(lowest);
            }
        }
        return joined.build();
    }

    private static final class Cursor {
        private final Run run;
        private List<Row> rows = List.of();
        private int nextSection;
        private int place;

        Cursor(Run run) {
            this.run = run;
        }

        Row row() {
            return rows.get(place);
        }

        /** False at the end. */
        boolean advance() {
            for (place++;
                    place >= rows.size() && nextSection < run.head().sections().size();
                    place = 0) {
                rows = run.rows(nextSection++);
            }
            return place < rows.size();
        }
    }
}
