package tideline.record.block;

import java.util.List;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.TextCells;
import tideline.record.column.TextColumn;
import tideline.record.column.TextReader;
import tideline.record.column.TextWriter;

/** The parts of a {@link BlockBody} that are coded according to the order of its rows. An instance codes one body. */
interface RowOrder {
    /** The names that need no spelling. */
    List<String> knownNames();

    /** How many rows back a replaced tag may be named by its row. */
    int replacedReach();

    void writeTagsAndStamps(DecodedBlock decoded, BitPacker packer);

    /** @param stamps to be filled */
    RowTags readTagsAndStamps(BlockLayout layout, BitUnpacker unpacker, long[] stamps);

    /** For ids and values. */
    void write(BlockLayout.Column column, TextCells cells, TextWriter writer);

    TextColumn open(BlockLayout.Column column, TextReader reader);
}
