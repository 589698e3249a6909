package tideline.record.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        this(key -> new Standing(held.apply(key), lineage, writer));
    }

    /** @param held what stands in a record here, at one instant. It is changed to stand as after the writes. */
    public Origin(Function<Key, Standing> held) {
        this.held = held;
    }

    /**
     * Gives the edits consecutive ticks and rising stamps. Each sees the edits before it.
     *
     * @param first its clock need not be in the lineage yet
     * @param highestStamp of all the writes that are held
     */
    public List<Write> prepare(List<Edit> edits, Tag first, long highestStamp, long wallMillis) {
        Map<Key, Standing> records = new HashMap<>();
        for (Edit edit : edits) {
            if (edit.merge() == Merge.KEEP) {
                records.computeIfAbsent(edit.key(), held);
            }
        }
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
