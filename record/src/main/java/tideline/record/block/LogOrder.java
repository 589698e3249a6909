package tideline.record.block;

import java.util.List;
import tideline.clock.TickRanges;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.IdColumn;
import tideline.record.column.IdColumnWriter;
import tideline.record.column.TextCells;
import tideline.record.column.TextColumn;
import tideline.record.column.TextReader;
import tideline.record.column.TextWriter;
import tideline.record.column.ValueKind;

/** Rows as they were logged, in which each clock's ticks count up and need no storing. */
record LogOrder(TickRanges ranges) implements RowOrder {
    @Override
    public List<String> knownNames() {
        return List.of();
    }

    @Override
    public int replacedReach() {
        return 0;
    }

    @Override
    public void writeTagsAndStamps(DecodedBlock decoded, BitPacker packer) {
        decoded.tags.writeTo(packer);
        StampColumns.write(decoded.stamps, decoded.tags, packer);
    }

    @Override
    public RowTags readTagsAndStamps(BlockLayout layout, BitUnpacker unpacker, long[] stamps) {
        RowTags tags = RowTags.readFrom(unpacker, ranges);
        StampColumns.read(tags, unpacker, stamps);
        return tags;
    }

    @Override
    public void write(BlockLayout.Column column, TextCells cells, TextWriter writer) {
        if (column.holdsIds) {
            IdColumnWriter.write(cells, writer);
        } else {
            writer.write(cells);
        }
    }

    @Override
    public TextColumn open(BlockLayout.Column column, TextReader reader) {
        return column.holdsIds ? IdColumn.open(column.size, reader) : reader.open(column.size, ValueKind.JSON);
    }
}
