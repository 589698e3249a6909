package tideline.record.block;

import java.util.Arrays;
import tideline.clock.MalformedException;

/**
 * A column of JSON strings, split at spaces. It holds how many words each has, a code for each word, and the text of
 * those that are new. The code is 0 for a new word, and {@code n} for the {@code n}th new one again.
 */
final class WordColumn {
    private final byte[] text;
    private final Dictionary vocabulary;
    private final Longs codes;

    private WordColumn(byte[] text, int expectedWords) {
        this.text = text;
        this.vocabulary = new Dictionary(text, Math.min(expectedWords / 2, 4_000));
        this.codes = new Longs(expectedWords);
    }

    /** Writes nothing, and returns false, unless all are strings or removals, and zstd alone would do worse. */
    static boolean tryWrite(long[] values, TextWriter writer) {
        WordColumn column = new WordColumn(writer.text, (int) (Slices.totalLength(values) / 6));
        long[] wordCounts = new long[values.length];
        for (int i = 0; i < values.length; i++) {
            if (Slices.length(values[i]) > 0) {
                if (!column.isQuoted(values[i])) {
                    return false;
                }
                wordCounts[i] = column.split(Slices.offset(values[i]) + 1, Slices.end(values[i]) - 1);
            }
        }
        long[] words = column.vocabulary.entries();
        long[] codes = column.codes.toArray();
        boolean fewRepeats = 4 * Slices.totalLength(words) > 3 * Slices.totalLength(values);
        if (codes.length > Packer.MAX_NUMBERS || fewRepeats || comesInPhrases(codes, words.length)) {
            return false;
        }
        writer.begin(TextWriter.Style.WORDS);
        writer.packer.out.varLong(words.length);
        writer.plain(writer.text, words);
        writer.packer.numbers(wordCounts);
        writer.packer.numbers(codes);
        return true;
    }

    static long[] read(int count, TextReader reader) {
        long[] words = reader.plain((int) reader.unpacker.in.upTo(Packer.MAX_NUMBERS));
        int[] wordCounts = reader.unpacker.below(Packer.MAX_NUMBERS + 1, count);
        long total = Arrays.stream(wordCounts).asLongStream().sum();
        MalformedException.unless(words.length <= total && total <= Packer.MAX_NUMBERS, "bad count of words");
        int[] codes = reader.unpacker.below(words.length + 1, (int) total);
        int newWords = 0;
        for (int i = 0; i < codes.length; i++) {
            newWords += codes[i] == 0 ? 1 : 0;
            codes[i] = codes[i] == 0 ? newWords : codes[i];
        }
        MalformedException.unless(newWords == words.length, "bad count of new words");
        long[] values = new long[count];
        for (int i = 0, next = 0; i < count; next += wordCounts[i++]) {
            values[i] = wordCounts[i] == 0 ? Slices.of(0, 0) : join(words, codes, next, next + wordCounts[i], reader);
        }
        return values;
    }

    private static long join(long[] words, int[] codes, int from, int to, TextReader out) {
        int start = out.end();
        for (int i = from; i < to; i++) {
            out.append(i == from ? '"' : ' ');
            out.append(words[codes[i] - 1]);
        }
        out.append('"');
        return out.sliceFrom(start);
    }

    /** Whether words mostly follow the one that they followed last time, as in log lines. zstd finds whole phrases. */
    private static boolean comesInPhrases(long[] codes, int wordCount) {
        long[] lastFollower = new long[wordCount + 1];
        int followedAgain = 0;
        for (int i = 1; i < codes.length; i++) {
            followedAgain += codes[i] != 0 && lastFollower[(int) codes[i - 1]] == codes[i] ? 1 : 0;
            lastFollower[(int) codes[i - 1]] = codes[i];
        }
        return 3 * followedAgain > codes.length;
    }

    private boolean isQuoted(long value) {
        return Slices.length(value) >= 2 && text[Slices.offset(value)] == '"' && text[Slices.end(value) - 1] == '"';
    }

    /** Returns the number of words, of which any may be empty. */
    private int split(int from, int to) {
        int before = codes.size();
        for (int start = from, end; start <= to; start = end + 1) {
            end = nextSpace(start, to);
            int known = vocabulary.size();
            int word = vocabulary.add(Slices.of(start, end - start));
            codes.add(word == known ? 0 : word + 1);
        }
        return codes.size() - before;
    }

    /** Looks at eight bytes at once, which spares a mispredicted branch for most words. */
    private int nextSpace(int from, int limit) {
        for (int at = from; at < limit; at += Long.BYTES) {
            long found = Slices.matches((long) Slices.WORDS.get(text, at), ' ');
            if (found != 0) {
                return Math.min(limit, at + Long.numberOfTrailingZeros(found) / 8);
            }
        }
        return limit;
    }
}
