package tideline.record.column;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.agrona.collections.LongArrayList;
import tideline.base.bytes.MalformedException;

/**
 * The common words of one field, the most frequent first, for many columns to share. Immutable.
 *
 * <p>It is stored as one JSON string. As in a {@link WordColumn}, any string that is made of its words is then legal too.
 */
public final class Vocabulary {
    private static final int LEAST_USES = 3;
    private static final int LONGEST_WORD = 64;

    /** The JSON string, and then slack. */
    final byte[] text;

    final long[] words;
    private final Map<String, Integer> places = new HashMap<>();

    /** @throws MalformedException unless the bytes are a JSON string */
    public Vocabulary(byte[] json) {
        text = Arrays.copyOf(json, json.length + TextSlices.SLACK);
        long whole = TextSlices.of(0, json.length);
        MalformedException.unless(WordColumn.isQuoted(text, whole), "a vocabulary is not a string");
        ValueKind.JSON.require(text, 0, json.length);
        words = wordsOf(text, whole);
        for (int place = 0; place < words.length; place++) {
            places.put(spelling(text, words[place]), place);
        }
    }

    public byte[] toJson() {
        return Arrays.copyOf(text, text.length - TextSlices.SLACK);
    }

    /** Negative if it lacks the word. */
    int placeOf(byte[] source, long word) {
        return places.getOrDefault(spelling(source, word), -1);
    }

    /** A JSON string's words, of which any may be empty. Any other value has none. */
    static long[] wordsOf(byte[] text, long value) {
        var words = new LongArrayList();
        int last = WordColumn.isQuoted(text, value) ? TextSlices.end(value) - 1 : -1;
        for (int start = TextSlices.offset(value) + 1, end; start <= last; start = end + 1) {
            end = WordColumn.nextSpace(text, start, last);
            words.addLong(TextSlices.of(start, end - start));
        }
        return words.toLongArray();
    }

    static String spelling(byte[] text, long word) {
        return new String(text, TextSlices.offset(word), TextSlices.length(word), UTF_8);
    }

    static byte[] jsonOf(List<String> words) {
        return ('"' + String.join(" ", words) + '"').getBytes(UTF_8);
    }

    /** Counts the words in a sample of one field's values. */
    public static final class Sample {
        private final Map<String, Integer> uses = new LinkedHashMap<>();
        private long total;

        public void add(byte[] text, int offset, int length) {
            for (long word : wordsOf(text, TextSlices.of(offset, length))) {
                String spelling = spelling(text, word);
                total++;
                // Templates pack numbers better than a list of them would.
                if (spelling.length() <= LONGEST_WORD && spelling.chars().noneMatch(Character::isDigit)) {
                    uses.merge(spelling, 1, Integer::sum);
                }
            }
        }

        /** Nothing, unless the words that fit in about so many characters make up most of the sample. */
        public Optional<Vocabulary> commonWords(int mostCharacters) {
            List<String> common = new ArrayList<>();
            long covered = 0;
            long characters = 0;
            for (Map.Entry<String, Integer> word : uses.entrySet().stream()
                    .filter(each -> each.getValue() >= LEAST_USES)
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .toList()) {
                characters += word.getKey().length() + 1;
                if (characters <= mostCharacters) {
                    common.add(word.getKey());
                    covered += word.getValue();
                }
            }
            return 2 * covered > total ? Optional.of(new Vocabulary(jsonOf(common))) : Optional.empty();
        }

        /** How many of the sample's characters a vocabulary would spare. */
        public long charactersIn(Vocabulary vocabulary) {
            return uses.entrySet().stream()
                    .filter(word -> vocabulary.places.containsKey(word.getKey()))
                    .mapToLong(word -> (word.getKey().length() + 1L) * word.getValue())
                    .sum();
        }
    }
}
