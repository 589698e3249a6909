package tideline.record.origin;

import java.util.List;
import java.util.function.ToLongFunction;
import tideline.clock.LongTable;
import tideline.clock.Stamps;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.HistoryKeys;
import tideline.record.Key;

/**
 * Chooses the stamps of one clock's writes.
 *
 * <p>A write must outrank what its replica holds of its record, and the cheap way is to outrank every write that is
 * held. But after one stamp from years ahead, all replicas would count up from that, and "the newest wins" would be over.
 * So while the store has such a stamp, each record is read, and only writes to the records that have one follow it.
 */
public final class StampChooser {
    private static final int MOST_REMEMBERED = 1 << 16;

    /** The highest that it has given, of those that did not follow a record's stamp from far ahead. */
    private long last;

    /**
     * Those others, by a hash of the key. The merge rules need a clock's stamps to rise within a record, and the record
     * itself forgets a value once that is deleted.
     */
    private LongTable givenAhead = new LongTable(0);

    private int remembered;

    /** Whether it remembers all that it should, so that the writer had better open another clock. */
    public boolean isSpent() {
        return remembered >= MOST_REMEMBERED;
    }

    public StampChooser copy() {
        var copy = new StampChooser();
        copy.last = last;
        copy.givenAhead = givenAhead.copy();
        copy.remembered = remembered;
        return copy;
    }

    /** @param highestStamp of all the writes that are held */
    public long[] outrankingAll(int edits, long highestStamp, long wallMillis) {
        long[] stamps = new long[edits];
        for (int i = 0; i < edits; i++) {
            stamps[i] = Stamps.next(i == 0 ? highestStamp : stamps[i - 1], wallMillis);
            last = Math.max(last, stamps[i]);
        }
        return stamps;
    }

    /**
     * An entry of a history is placed by its stamp, and so is stamped as a write to the record that it describes, whose edit comes next.
     *
     * @param highestIn the highest stamp of an edit's record, or of the history that an entry joins
     */
    public long[] outrankingEach(List<Edit> edits, ToLongFunction<Edit> highestIn, WallTime now) {
        long[] stamps = new long[edits.size()];
        for (int i = 0; i < stamps.length; i++) {
            Edit edit = edits.get(i);
            Edit described = HistoryKeys.isUnplaced(edit.key()) && i + 1 < stamps.length ? edits.get(i + 1) : edit;
            long hash = hashOf(described.key());
            long highest = Math.max(highestIn.applyAsLong(edit), highestIn.applyAsLong(described));
            long held = Math.max(highest, givenAhead.get(hash));
            if (held > last && now.isFarBehind(held)) {
                stamps[i] = Stamps.nextAfterFarAhead(held, now);
                remembered += givenAhead.raise(hash, stamps[i]) == 0 ? 1 : 0;
            } else {
                stamps[i] = Stamps.next(Math.max(last, held), now.millis());
                last = stamps[i];
            }
        }
        return stamps;
    }

    /** FNV-1a. Short ids often share a {@code hashCode}, and one would then follow the other's stamp. */
    public static long hashOf(Key key) {
        return (key.collection() + "/" + key.id())
                .chars()
                .asLongStream()
                .reduce(0xcbf29ce484222325L, (hash, each) -> (hash ^ each) * 0x100000001b3L);
    }
}
