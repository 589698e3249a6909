package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tideline.base.bytes.MalformedException;
import tideline.clock.TickRanges;
import tideline.record.Replaced;
import tideline.record.column.TextSlices;

/** Copies a decoded block without the first writes of some clocks. That takes a small part of the time of packing it. */
final class TrimmedRows {
    private final DecodedBlock whole;
    private final int[] rows;
    private final int[] spanOfRow;

    private TrimmedRows(DecodedBlock whole, TickRanges kept) {
        this.whole = whole;
        TickRanges all = whole.tags.ranges;
        int[] keptSpans = new int[all.size()];
        Arrays.setAll(keptSpans, span -> kept.indexOf(all.clock(span)));
        rows = new int[(int) kept.writeCount()];
        spanOfRow = new int[rows.length];
        int count = 0;
        for (int row = 0; row < whole.size(); row++) {
            int span = keptSpans[whole.tags.spanOfRow[row]];
            if (span >= 0 && whole.tick(row) >= kept.firstTick(span)) {
                rows[count] = row;
                spanOfRow[count++] = span;
            }
        }
    }

    /** @throws MalformedException unless each of the kept spans is the end of one of the block's */
    static DecodedBlock of(DecodedBlock whole, TickRanges kept) {
        TickRanges all = whole.tags.ranges;
        for (int span = 0; span < kept.size(); span++) {
            int from = all.indexOf(kept.clock(span));
            MalformedException.unless(
                    from >= 0
                            && kept.firstTick(span) >= all.firstTick(from)
                            && kept.lastTick(span) == all.lastTick(from),
                    "a trimmed block lacks some of its writes");
        }
        return new TrimmedRows(whole, kept).copy(kept);
    }

    private DecodedBlock copy(TickRanges kept) {
        long[] stamps = new long[rows.length];
        Arrays.setAll(stamps, row -> whole.stamps[rows[row]]);
        BlockLayout layout = layout();
        int[] wholeCells = whole.layout.firstCells;
        int[] offsets = new int[layout.firstCells[rows.length] + 1];
        byte[] text = new byte[whole.textBytes() + TextSlices.SLACK];
        for (int first = 0, end; first < rows.length; first = end) {
            end = endOfRun(first);
            int cell = layout.firstCells[first];
            int cells = layout.firstCells[end] - cell;
            int wholeCell = wholeCells[rows[first]];
            int shift = whole.offsets[wholeCell] - offsets[cell];
            for (int i = 1; i <= cells; i++) {
                offsets[cell + i] = whole.offsets[wholeCell + i] - shift;
            }
            System.arraycopy(
                    whole.text(), whole.offsets[wholeCell], text, offsets[cell], offsets[cell + cells] - offsets[cell]);
        }
        return new DecodedBlock(new RowTags(kept, spanOfRow), stamps, layout, replacements(), text, offsets);
    }

    private int endOfRun(int first) {
        int end = first + 1;
        while (end < rows.length && rows[end] == rows[end - 1] + 1) {
            end++;
        }
        return end;
    }

    /** With only the shapes that are still used. */
    private BlockLayout layout() {
        List<WriteShape> shapes = new ArrayList<>();
        int[] numbers = new int[whole.shapes().size()];
        int[] shapeOfRow = new int[rows.length];
        for (int row = 0; row < rows.length; row++) {
            int shape = whole.shapeIndex(rows[row]);
            if (numbers[shape] == 0) {
                shapes.add(whole.shapes().get(shape));
                numbers[shape] = shapes.size();
            }
            shapeOfRow[row] = numbers[shape] - 1;
        }
        return new BlockLayout(shapes, shapeOfRow);
    }

    private ReplacedLists replacements() {
        ReplacedLists all = whole.replacements;
        int[] firsts = new int[rows.length + 1];
        for (int row = 0; row < rows.length; row++) {
            firsts[row + 1] = firsts[row] + all.count(rows[row]);
        }
        Replaced[] entries = new Replaced[firsts[rows.length]];
        for (int first = 0, end; first < rows.length; first = end) {
            end = endOfRun(first);
            System.arraycopy(
                    all.entries(), all.firsts()[rows[first]], entries, firsts[first], firsts[end] - firsts[first]);
        }
        return new ReplacedLists(firsts, entries);
    }
}
