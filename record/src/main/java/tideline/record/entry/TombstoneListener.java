package tideline.record.entry;

import java.util.List;
import tideline.record.Replaced;

/** Hears how far each of a peer's tombstones reaches, before the tombstone is shown. Called from any thread. */
public interface TombstoneListener {
    void note(long clock, long tick);

    /** It also hears of the parts of counters and sets that peers send, and may hear of other names. */
    default void noteName(String collection, String name) {}

    default void note(List<Replaced> replaces) {
        for (int i = 0; i < replaces.size(); i++) {
            note(replaces.get(i).tag().clock(), replaces.get(i).tag().tick());
        }
    }
}
