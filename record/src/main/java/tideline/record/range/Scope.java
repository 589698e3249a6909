package tideline.record.range;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.record.Key;

/** The records that a replica stores: all of them, or the ranges that an operator chose and what every replica needs. */
public final class Scope {
    public static final int MAX_RANGES = 256;

    /** A scope travels in a link's greeting, which has a limit of its own. */
    public static final int MAX_TEXT_BYTES = 8 << 10;

    private static final RangeSet IN_EVERY_SCOPE =
            RangeSet.of(List.of(RecordRange.ofCollection(Key.USERS), RecordRange.ofCollection(Key.INDEXES)));

    public static final Scope ALL = new Scope(RangeSet.ALL);

    private final RangeSet chosen;
    private final RangeSet stored;

    private Scope(RangeSet chosen) {
        this.chosen = chosen;
        this.stored = chosen.isAll()
                ? chosen
                : chosen.union(IN_EVERY_SCOPE)
                        .union(RangeSet.of(chosen.ranges().stream()
                                .map(RecordRange::history)
                                .toList()));
    }

    public static Scope of(RangeSet chosen) {
        return chosen.isAll() ? ALL : new Scope(chosen);
    }

    /**
     * @param texts ranges as users write them. None at all means every record
     * @throws IllegalArgumentException with a sentence for the user
     */
    public static Scope parse(List<String> texts) {
        if (texts.size() > MAX_RANGES) {
            throw new IllegalArgumentException("A scope may have at most " + MAX_RANGES + " ranges.");
        }
        if (String.join("", texts).getBytes(UTF_8).length > MAX_TEXT_BYTES) {
            throw new IllegalArgumentException(
                    "A scope's ranges may have " + MAX_TEXT_BYTES + " bytes in all. Give shorter prefixes.");
        }
        return texts.isEmpty() ? ALL : of(RangeSet.parse(texts));
    }

    public static Scope readFrom(ByteReader in) {
        RangeSet chosen = RangeSet.readFrom(in);
        MalformedException.unless(chosen.isAll() || chosen.ranges().size() <= MAX_RANGES, "too many ranges");
        return of(chosen);
    }

    public void writeTo(ByteWriter out) {
        chosen.writeTo(out);
    }

    public boolean isAll() {
        return chosen.isAll();
    }

    /** The ranges that the operator gave. */
    public RangeSet chosen() {
        return chosen;
    }

    /** The chosen ranges, with their history, the users, the rules and the indexes' definitions. */
    public RangeSet stored() {
        return stored;
    }

    public boolean contains(Key key) {
        return stored.contains(key);
    }

    /** For a key as the store has it. Allocates nothing. */
    public boolean contains(byte[] key, int from, int to) {
        return stored.contains(key, from, to);
    }

    public boolean contains(Scope other) {
        return stored.contains(other.stored);
    }

    /** The records in both, or as many of their ranges as a scope may have. */
    public Scope intersect(Scope other) {
        RangeSet both = chosen.intersect(other.chosen);
        return of(
                both.isAll()
                        ? both
                        : RangeSet.of(both.ranges().stream().limit(MAX_RANGES).toList()));
    }

    /** The chosen ranges, as users write them. */
    public List<String> texts() {
        return chosen.texts();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Scope scope && chosen.equals(scope.chosen);
    }

    @Override
    public int hashCode() {
        return chosen.hashCode();
    }

    @Override
    public String toString() {
        return chosen.toString();
    }
}
