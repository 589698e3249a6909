package tideline.record.column;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * A column of JSON values whose strings take their words from a shared {@link Vocabulary}. Each value has a count of words,
 * and each word a code: its place from 1, or 0 for the next word of a literal string. A value with no words is no string, and
 * comes from an inner column.
 */
public final class VocabularyColumn extends TextColumn {
    private final Vocabulary vocabulary;
    private final NumberReader wordCounts;
    private final NumberReader codes;
    private final long[] missed;
    private final TextColumn others;
    private int nextMissed;

    private VocabularyColumn(int count, Vocabulary vocabulary, TextReader reader) {
        super(reader);
        this.vocabulary = vocabulary;
        int total = reader.count();
        reader.spend(1, total);
        wordCounts = reader.unpacker.numbers(count);
        codes = reader.unpacker.numbers(total);
        long literal = reader.literal();
        ValueKind.JSON.require(reader.literalText, TextSlices.offset(literal), TextSlices.length(literal));
        reader.spend(0, TextSlices.length(literal));
        missed = Vocabulary.wordsOf(reader.literalText, literal);
        others = reader.open((int) reader.unpacker.in.upTo(count), ValueKind.JSON);
    }

    public static TextColumn open(int count, Vocabulary vocabulary, TextReader reader) {
        return reader.unpacker.in.bool()
                ? new VocabularyColumn(count, vocabulary, reader)
                : reader.open(count, ValueKind.JSON);
    }

    /** Writes an ordinary column if the vocabulary lacks most of the words. */
    public static void write(TextCells cells, Vocabulary vocabulary, TextWriter writer) {
        long[] wordCounts = new long[cells.size()];
        var codes = new LongArrayList();
        List<String> missed = new ArrayList<>();
        var others = new TextCells(0);
        for (int i = 0; i < wordCounts.length; i++) {
            long[] words = Vocabulary.wordsOf(writer.text, cells.slices()[i]);
            wordCounts[i] = words.length;
            if (words.length == 0) {
                others.add(cells.slices()[i], cells.rows()[i]);
            }
            for (long word : words) {
                int place = vocabulary.placeOf(writer.text, word);
                codes.addLong(place + 1L);
                if (place < 0) {
                    missed.add(Vocabulary.spelling(writer.text, word));
                }
            }
        }
        byte[] literal = Vocabulary.jsonOf(missed);
        boolean isUsed = 2 * missed.size() < codes.size() && writer.spend(1, (long) codes.size() + literal.length);
        writer.packer.out.bool(isUsed);
        if (!isUsed) {
            writer.write(cells);
            return;
        }
        writer.packer.out.varLong(codes.size());
        writer.packer.numbers(wordCounts);
        writer.packer.numbers(codes.toLongArray());
        writer.literal(literal, TextSlices.of(0, literal.length));
        writer.packer.out.varLong(others.size());
        writer.write(others);
    }

    @Override
    public void append(int row) {
        int count = wordCounts.below(Integer.MAX_VALUE);
        if (count == 0) {
            others.append(row);
            return;
        }
        for (int i = 0; i < count; i++) {
            out.append(i == 0 ? '"' : ' ');
            int code = codes.below(vocabulary.words.length + 1);
            if (code > 0) {
                out.append(vocabulary.text, vocabulary.words[code - 1]);
            } else {
                out.append(out.literalText, missed[NumberReader.below(missed.length, nextMissed++)]);
            }
        }
        out.append('"');
    }
}
