package tideline.record.block;

import java.util.BitSet;
import java.util.List;
import tideline.base.bytes.MalformedException;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.column.SortedIdColumn;
import tideline.record.column.TextCells;
import tideline.record.column.TextColumn;
import tideline.record.column.TextReader;
import tideline.record.column.TextWriter;
import tideline.record.column.ValueKind;
import tideline.record.column.Vocabulary;
import tideline.record.column.VocabularyColumn;

/** Rows of one collection in {@link Row#ORDER}, which share a {@link Dictionary} because they are too few to have their own. */
final class KeyOrder implements RowOrder {
    /** A write mostly replaces recent writes to its record, and those are the rows just before it. */
    private static final int REPLACED_REACH = 256;

    private final LogStretch stretch;
    private final Dictionary dictionary;

    /** The rows that have the key of the row before. Filled along with the tags, which precede the ids. */
    private final BitSet repeats = new BitSet();

    KeyOrder(LogStretch stretch, Dictionary dictionary) {
        this.stretch = stretch;
        this.dictionary = dictionary;
    }

    @Override
    public List<String> knownNames() {
        return dictionary.names();
    }

    @Override
    public int replacedReach() {
        return REPLACED_REACH;
    }

    @Override
    public void writeTagsAndStamps(DecodedBlock decoded, BitPacker packer) {
        for (int row = 1; row < decoded.size(); row++) {
            repeats.set(row, new Row(decoded, row).compareKeys(new Row(decoded, row - 1)) == 0);
        }
        ScatteredTags.write(decoded, stretch, repeats, packer);
    }

    @Override
    public RowTags readTagsAndStamps(BlockLayout layout, BitUnpacker unpacker, long[] stamps) {
        MalformedException.unless(
                layout.shapes.stream().map(WriteShape::collection).distinct().count() == 1,
                "sorted rows are not of one collection");
        return ScatteredTags.read(unpacker, stretch, repeats, stamps);
    }

    @Override
    public void write(BlockLayout.Column column, TextCells cells, TextWriter writer) {
        if (column.holdsIds) {
            SortedIdColumn.write(cells, repeats, writer);
        } else if (dictionary.vocabularyOf(column.heading) instanceof Vocabulary vocabulary) {
            VocabularyColumn.write(cells, vocabulary, writer);
        } else {
            writer.write(cells);
        }
    }

    @Override
    public TextColumn open(BlockLayout.Column column, TextReader reader) {
        if (column.holdsIds) {
            return new SortedIdColumn(column.size, repeats, reader);
        }
        return dictionary.vocabularyOf(column.heading) instanceof Vocabulary vocabulary
                ? VocabularyColumn.open(column.size, vocabulary, reader)
                : reader.open(column.size, ValueKind.JSON);
    }
}
