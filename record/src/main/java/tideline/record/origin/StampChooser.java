package tideline.record.origin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tideline.clock.Rank;
import tideline.clock.Stamps;
import tideline.clock.WallTime;
import tideline.record.Edit;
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
    private final Map<Long, Rank> givenAhead = new HashMap<>();

    /** Whether it remembers all that it should, so that the writer had better open another clock. */
    public boolean isSpent() {
        return givenAhead.size() >= MOST_REMEMBERED;
    }

    public StampChooser copy() {
        var copy = new StampChooser();
        copy.last = last;
        copy.givenAhead.putAll(givenAhead);
        return copy;
    }

    /** @param highestStamp of all the writes that are held */
    public Rank[] outrankingAll(int edits, long highestStamp, long wallMillis) {
        var ranks = new Rank[edits];
        for (int i = 0; i < edits; i++) {
            ranks[i] = Rank.of(Stamps.next(i == 0 ? highestStamp : ranks[i - 1].stamp(), wallMillis));
            last = Math.max(last, ranks[i].stamp());
        }
        return ranks;
    }

    /** @param highestIn the highest rank of a record as it is held */
    public Rank[] outrankingEach(List<Edit> edits, Function<Key, Rank> highestIn, WallTime now) {
        var ranks = new Rank[edits.size()];
        for (int i = 0; i < ranks.length; i++) {
            Key key = edits.get(i).key();
            long hash = hashOf(key);
            Rank held = highestIn.apply(key).max(givenAhead.getOrDefault(hash, Rank.LOWEST));
            if (held.stamp() > last && now.isBehind(held.stamp())) {
                ranks[i] = held.next(now);
                givenAhead.put(hash, ranks[i]);
            } else {
                last = Stamps.next(Math.max(last, held.stamp()), now.millis());
                ranks[i] = Rank.of(last);
            }
        }
        return ranks;
    }

    /** FNV-1a. Short ids often share a {@code hashCode}, and one would then follow the other's stamp. */
    public static long hashOf(Key key) {
        return (key.collection() + "/" + key.id())
                .chars()
                .asLongStream()
                .reduce(0xcbf29ce484222325L, (hash, each) -> (hash ^ each) * 0x100000001b3L);
    }
}
