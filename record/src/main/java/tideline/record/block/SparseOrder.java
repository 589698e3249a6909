package tideline.record.block;

import java.util.Arrays;
import java.util.List;
import tideline.clock.TickRanges;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.NumberReader;
import tideline.record.column.TextCells;
import tideline.record.column.TextColumn;
import tideline.record.column.TextReader;
import tideline.record.column.TextWriter;

/** As {@link LogOrder}, for the rows of {@link SparseBlocks}. Each row also says how many ticks of its clock it skips. */
record SparseOrder(LogOrder dense) implements RowOrder {
    SparseOrder(TickRanges ranges) {
        this(new LogOrder(ranges));
    }

    @Override
    public List<String> knownNames() {
        return dense.knownNames();
    }

    @Override
    public int replacedReach() {
        return dense.replacedReach();
    }

    @Override
    public void writeTagsAndStamps(DecodedBlock decoded, BitPacker packer) {
        RowTags tags = decoded.tags;
        int[] nextPlaces = new int[tags.ranges.size()];
        int[] skips = new int[tags.size()];
        for (int row = 0; row < skips.length; row++) {
            skips[row] = tags.placeInSpan[row] - nextPlaces[tags.spanOfRow[row]];
            nextPlaces[tags.spanOfRow[row]] = tags.placeInSpan[row] + 1;
        }
        packer.numbers(tags.spanOfRow);
        packer.numbers(skips);
        StampColumns.write(decoded.stamps, tags, packer);
    }

    @Override
    public RowTags readTagsAndStamps(BlockLayout layout, BitUnpacker unpacker, long[] stamps) {
        TickRanges ranges = dense.ranges();
        int[] spans = unpacker.numbers(stamps.length).allBelow(ranges.size());
        NumberReader skips = unpacker.numbers(spans.length);
        int[] lastPlaces = new int[ranges.size()];
        Arrays.fill(lastPlaces, -1);
        int[] places = new int[spans.length];
        for (int row = 0; row < spans.length; row++) {
            int span = spans[row];
            lastPlaces[span] +=
                    1 + skips.below((int) (ranges.lastTick(span) - ranges.firstTick(span)) - lastPlaces[span]);
            places[row] = lastPlaces[span];
        }
        var tags = new RowTags(ranges, spans, places);
        StampColumns.read(tags, unpacker, stamps);
        return tags;
    }

    @Override
    public void write(BlockLayout.Column column, TextCells cells, TextWriter writer) {
        dense.write(column, cells, writer);
    }

    @Override
    public TextColumn open(BlockLayout.Column column, TextReader reader) {
        return dense.open(column, reader);
    }
}
