package tideline.record.block;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.record.column.Vocabulary;

/**
 * The names and common words that {@link SortedRows} share. It is learnt from a sample of writes. Any write can be packed
 * with any dictionary, since what it lacks is spelt out. Immutable.
 *
 * <p>It has words from every record in its sample, so it must not go to a reader who may see only some of them.
 *
 * <pre>names  vocabularies, each as its collection, its field and a JSON string</pre>
 */
public final class Dictionary {
    public static final Dictionary EMPTY = new Dictionary(new byte[2]);

    private static final int MOST_BYTES = 2 << 20;
    private static final int MOST_NAMES = 100;
    private static final int LONGEST_NAME = 64;
    private static final int MOST_VOCABULARIES = 1_000;
    private static final int MOST_CHARACTERS = 256 << 10;

    private final byte[] bytes;
    private final String hash;
    private final List<String> names;
    private final Map<BlockLayout.Heading, Vocabulary> vocabularies = new HashMap<>();

    /**
     * Takes ownership of the array.
     *
     * @throws MalformedException if it is no dictionary
     */
    public Dictionary(byte[] bytes) {
        MalformedException.unless(bytes.length <= MOST_BYTES, "a dictionary is too large");
        this.bytes = bytes;
        hash = HexFormat.of().formatHex(Checksums.sha256().digest(bytes));
        var in = new ByteReader(bytes);
        names = in.list(ByteReader::string);
        MalformedException.unless(
                names.size() <= MOST_NAMES && Set.copyOf(names).size() == names.size(),
                "a dictionary has illegal names");
        for (long left = in.upTo(MOST_VOCABULARIES); left > 0; left--) {
            vocabularies.put(new BlockLayout.Heading(in.string(), in.string()), new Vocabulary(in.sized()));
        }
        in.expectEnd();
    }

    /**
     * The dictionary for the next writes, of which these are a sample. That is this one, unless a new one would spare the
     * sample more text than it takes to send.
     */
    public Dictionary renewedFor(List<DecodedBlock> sample) {
        Map<BlockLayout.Heading, Vocabulary.Sample> words = wordsOf(sample);
        Dictionary fresh = learn(sample, words);
        long gain = fresh.charactersSpared(words) - charactersSpared(words);
        return names.isEmpty() || gain > fresh.bytes.length ? fresh : this;
    }

    /** Not a copy. */
    public byte[] bytes() {
        return bytes;
    }

    /** SHA-256, in hexadecimal. */
    public String hash() {
        return hash;
    }

    List<String> names() {
        return names;
    }

    @Nullable
    Vocabulary vocabularyOf(BlockLayout.Heading heading) {
        return vocabularies.get(heading);
    }

    private long charactersSpared(Map<BlockLayout.Heading, Vocabulary.Sample> words) {
        return words.entrySet().stream()
                .mapToLong(field -> vocabularyOf(field.getKey()) instanceof Vocabulary known
                        ? field.getValue().charactersIn(known)
                        : 0)
                .sum();
    }

    private static Dictionary learn(List<DecodedBlock> sample, Map<BlockLayout.Heading, Vocabulary.Sample> words) {
        List<String> names = sample.stream()
                .flatMap(block -> block.shapes().stream())
                .flatMap(shape -> Stream.concat(Stream.of(shape.collection()), shape.names().stream()))
                .filter(name -> name.length() <= LONGEST_NAME)
                .distinct()
                .limit(MOST_NAMES)
                .toList();
        var entries = new ByteWriter();
        int count = 0;
        for (Map.Entry<BlockLayout.Heading, Vocabulary.Sample> field : words.entrySet()) {
            // Half of what is left, so that no field crowds out the others.
            if (field.getValue()
                            .commonWords((MOST_CHARACTERS - entries.size()) / 2)
                            .orElse(null)
                    instanceof Vocabulary common) {
                entries.string(field.getKey().collection())
                        .string(Objects.requireNonNull(field.getKey().field()))
                        .sized(common.toJson());
                count++;
            }
        }
        var out = new ByteWriter().list(names, (name, to) -> to.string(name));
        return new Dictionary(out.varLong(count).raw(entries.toBytes()).toBytes());
    }

    private static Map<BlockLayout.Heading, Vocabulary.Sample> wordsOf(List<DecodedBlock> sample) {
        Map<BlockLayout.Heading, Vocabulary.Sample> words = new LinkedHashMap<>();
        sample.stream().flatMap(Row::allOf).forEach(row -> {
            DecodedBlock block = row.block();
            List<String> names = row.shape().names();
            for (int field = 0; field < names.size(); field++) {
                int offset = block.valueOffset(row.index(), field);
                var heading = new BlockLayout.Heading(row.shape().collection(), names.get(field));
                if (block.text()[offset] == '"'
                        && names.get(field).length() <= LONGEST_NAME
                        && (words.size() < MOST_VOCABULARIES || words.containsKey(heading))) {
                    words.computeIfAbsent(heading, _ -> new Vocabulary.Sample())
                            .add(block.text(), offset, block.valueLength(row.index(), field));
                }
            }
        });
        return words;
    }
}
