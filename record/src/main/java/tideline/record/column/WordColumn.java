package tideline.record.column;

import org.agrona.collections.LongArrayList;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;

/**
 * A column of JSON strings, split at spaces. It holds the vocabulary, how many words each value has, and a code for
 * each word. Words that recur come first in the vocabulary, by {@link FrequencyRanking}, and their code is their place from 1.
 * The code 0 stands for the next of the rest.
 *
 * <p>The vocabulary is stored as one JSON string. No escape or character can span a space, so if that string is legal,
 * then so is any other made of its words.
 */
final class WordColumn extends TextColumn {
    /** Slices of the literals, each with a space at its end. */
    private final long[] words;

    private final int recurring;
    private final NumberReader wordCounts;
    private final NumberReader codes;
    private int nextSingle;

    WordColumn(int count, ValueKind valueKind, TextReader reader) {
        super(reader);
        int total = reader.count();
        reader.spend(1, total);
        words = new long[(int) reader.unpacker.in.upTo(total)];
        recurring = nextSingle = (int) reader.unpacker.in.upTo(words.length);
        long vocabulary = reader.literal();
        MalformedException.unless(isQuoted(reader.literalText, vocabulary), "the vocabulary is not a string");
        valueKind.require(reader.literalText, TextSlices.offset(vocabulary), TextSlices.length(vocabulary));
        int last = TextSlices.end(vocabulary) - 1;
        reader.literalText[last] = ' ';
        for (int word = 0, start = TextSlices.offset(vocabulary) + 1; word < words.length; word++) {
            MalformedException.unless(start <= last, "too few words");
            words[word] = TextSlices.of(start, nextSpace(reader.literalText, start, last) + 1 - start);
            start = TextSlices.end(words[word]);
        }
        wordCounts = reader.unpacker.numbers(count);
        codes = reader.unpacker.numbers(total);
    }

    /** Writes nothing, and returns false, unless all are strings, and zstd alone would do worse. */
    static boolean tryWrite(long[] values, TextWriter writer) {
        long totalLength = TextSlices.totalLength(values);
        TextDictionary vocabulary = new TextDictionary((int) Math.min(totalLength / 12, 4_000));
        LongArrayList words = new LongArrayList((int) (totalLength / 7), LongArrayList.DEFAULT_NULL_VALUE);
        long[] wordCounts = new long[values.length];
        for (int i = 0; i < values.length; i++) {
            writer.fetchAhead(values, i);
            if (!isQuoted(writer.text, values[i])) {
                return false;
            }
            wordCounts[i] = split(writer.text, values[i], vocabulary, words);
        }
        long[] codes = words.toLongArray();
        boolean fewRepeats = 4 * TextSlices.totalLength(vocabulary.entries()) > 3 * totalLength;
        if (fewRepeats
                || comesInPhrases(codes, vocabulary.size())
                || !writer.begin(TextWriter.Style.WORDS, 1, codes.length)) {
            return false;
        }
        writer.packer.out.varLong(codes.length).varLong(vocabulary.size());
        int[] codeOfWord = writeVocabulary(vocabulary, codes, writer);
        for (int i = 0; i < codes.length; i++) {
            codes[i] = codeOfWord[(int) codes[i]];
        }
        writer.packer.numbers(wordCounts);
        writer.packer.numbers(codes);
        return true;
    }

    @Override
    public void append(int row) {
        out.append('"');
        int count = wordCounts.below(Integer.MAX_VALUE);
        MalformedException.unless(count > 0, "a string has no words");
        byte[] literals = out.literalText;
        byte[] text = out.text;
        int at = out.end();
        for (int i = 0; i < count; i++) {
            long word = nextWord();
            MalformedException.unless(TextSlices.length(word) <= text.length - TextSlices.SLACK - at, "too much text");
            TextSlices.copy(literals, word, text, at);
            at += TextSlices.length(word);
        }
        out.claim(at - out.end());
        text[at - 1] = '"';
    }

    /** With the space after it. */
    private long nextWord() {
        int code = codes.below(recurring + 1);
        int isSingle = (code - 1) >>> 31;
        int word = code - 1 + (-isSingle & (nextSingle + 1));
        nextSingle += isSingle;
        MalformedException.unless(word < words.length, "too few words");
        return words[word];
    }

    /** Returns the code of each word. */
    private static int[] writeVocabulary(TextDictionary vocabulary, long[] words, TextWriter writer) {
        int[] counts = new int[vocabulary.size()];
        for (long word : words) {
            counts[(int) word]++;
        }
        int[] codeOfWord = new int[counts.length];
        int recurring = 0;
        ByteWriter string = new ByteWriter(8 * counts.length);
        for (int word : FrequencyRanking.of(counts)) {
            codeOfWord[word] = counts[word] > 1 ? ++recurring : 0;
            long slice = vocabulary.entry(word);
            string.oneByte(string.size() == 0 ? '"' : ' ')
                    .raw(writer.text, TextSlices.offset(slice), TextSlices.length(slice));
        }
        string.oneByte('"');
        writer.packer.out.varLong(recurring);
        writer.literal(string.buffer(), TextSlices.of(0, string.size()));
        return codeOfWord;
    }

    /** Whether words mostly follow the one that they followed last time, as in log lines. zstd finds whole phrases. */
    private static boolean comesInPhrases(long[] words, int wordCount) {
        long[] lastFollower = new long[wordCount];
        int followedAgain = 0;
        for (int i = 1; i < words.length; i++) {
            followedAgain += lastFollower[(int) words[i - 1]] == words[i] + 1 ? 1 : 0;
            lastFollower[(int) words[i - 1]] = words[i] + 1;
        }
        return 3 * followedAgain > words.length;
    }

    private static boolean isQuoted(byte[] text, long value) {
        return TextSlices.length(value) >= 2
                && text[TextSlices.offset(value)] == '"'
                && text[TextSlices.end(value) - 1] == '"';
    }

    /** Returns the number of words, of which any may be empty. */
    private static int split(byte[] text, long string, TextDictionary vocabulary, LongArrayList words) {
        int before = words.size();
        int last = TextSlices.end(string) - 1;
        for (int start = TextSlices.offset(string) + 1, end; start <= last; start = end + 1) {
            end = nextSpace(text, start, last);
            words.addLong(vocabulary.add(text, TextSlices.of(start, end - start)));
        }
        return words.size() - before;
    }

    /** Looks at eight bytes at once, which spares a mispredicted branch for most words. */
    private static int nextSpace(byte[] text, int from, int limit) {
        for (int at = from; at < limit; at += Long.BYTES) {
            long found = TextSlices.matches((long) TextSlices.WORDS.get(text, at), ' ');
            if (found != 0) {
                return Math.min(limit, at + Long.numberOfTrailingZeros(found) / 8);
            }
        }
        return limit;
    }
}
