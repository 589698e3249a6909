package tideline.record.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import tideline.clock.Lineage;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Replaced;
import tideline.record.Write;

/** Makes writes of a client's edits. This is the only place that reads before it writes, and only for {@code keep}. */
public final class Origin {
    private final Function<Key, Standing> held;

    /** @param held all that this replica holds of a record, at one instant */
    public Origin(Lineage lineage, String writer, Function<Key, RecordState> held) {
        this.held = key -> new Standing(held.apply(key), lineage, writer);
    }

    /** The records that these edits must look at, each once. */
    public static List<Key> keysToRead(List<Edit> edits) {
        Set<Key> keys = new LinkedHashSet<>();
        for (Edit edit : edits) {
            if (edit.merge() == Merge.KEEP) {
                keys.add(edit.key());
            }
        }
        return List.copyOf(keys);
    }

    /**
     * Gives the edits consecutive ticks and rising stamps. Each sees the edits before it.
     *
     * @param first its clock need not be in the lineage yet
     * @param highestStamp of all the writes that are held
     */
    public List<Write> prepare(List<Edit> edits, Tag first, long highestStamp, long wallMillis) {
        Map<Key, Standing> records = new HashMap<>();
        keysToRead(edits).forEach(key -> records.put(key, held.apply(key)));
        return prepare(edits, records, first, highestStamp, wallMillis);
    }

    /** The same, for a caller that has read the records itself. They are changed to stand as after the writes. */
    public static List<Write> prepare(
            List<Edit> edits, Map<Key, Standing> records, Tag first, long highestStamp, long wallMillis) {
        List<Write> writes = new ArrayList<>(edits.size());
        long stamp = highestStamp;
        for (Edit edit : edits) {
            stamp = Stamps.next(stamp, wallMillis);
            Tag tag = new Tag(first.clock(), first.tick() + writes.size());
            Standing standing = records.get(edit.key());
            List<Replaced> replaces = standing == null ? List.of() : standing.take(edit, tag);
            writes.add(new Write(tag, stamp, edit.op(), edit.merge(), edit.key(), edit.fields(), replaces));
        }
        return writes;
    }
}
