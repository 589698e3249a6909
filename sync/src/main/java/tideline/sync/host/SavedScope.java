package tideline.sync.host;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.log.outbox.Outbox;
import tideline.record.range.RangeSet;

/**
 * What a replica remembers of its scope, in the outbox's root. The store knows its own scope, but a store that replaces a
 * damaged one must be told which records the log can give it.
 *
 * @param flags the scope in the settings when {@code wanted} was chosen. Other flags overrule that choice
 * @param held the stored ranges for which the replica answers
 * @param kept the stored ranges that it holds or is fetching
 */
public record SavedScope(RangeSet flags, RangeSet wanted, RangeSet held, RangeSet kept) {
    public static final SavedScope FULL = new SavedScope(RangeSet.ALL, RangeSet.ALL, RangeSet.ALL, RangeSet.ALL);

    private static final String KEY = "scope";

    /** As staged. Null on a full replica, and on one that has lost its root. */
    public static @Nullable SavedScope in(Outbox outbox) {
        if (!(outbox.root().get(KEY) instanceof byte[] bytes)) {
            return null;
        }
        var in = new ByteReader(bytes);
        return new SavedScope(
                RangeSet.readFrom(in), RangeSet.readFrom(in), RangeSet.readFrom(in), RangeSet.readFrom(in));
    }

    /** Returns the root's revision that has it. */
    public long stageIn(Outbox outbox) {
        var out = new ByteWriter();
        Stream.of(flags, wanted, held, kept).forEach(ranges -> ranges.writeTo(out));
        return outbox.root().stage(KEY, equals(FULL) ? null : out.toBytes());
    }

    public SavedScope wanting(RangeSet ranges) {
        return new SavedScope(flags, ranges, held, kept);
    }

    public SavedScope keeping(RangeSet ranges) {
        return new SavedScope(flags, wanted, held.intersect(ranges), ranges);
    }

    public SavedScope holding(RangeSet ranges) {
        return new SavedScope(flags, wanted, ranges, kept);
    }
}
