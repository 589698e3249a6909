package tideline.store.api;

import java.util.List;
import java.util.function.Consumer;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.record.block.Block;
import tideline.record.entry.TombstoneListener;

/**
 * Stages snapshots out of sight, and then merges them in. For one thread at a time.
 *
 * <p>A transfer that was interrupted consists of several snapshots, each going on from the key that the one before had
 * reached, and then of the writes that bring them all to one map. They may overlap, since merging is idempotent.
 *
 * <p>What it has staged is only a cache. After a restart the caller gives a new installer the same chunks again, and it
 * skips the work on those whose files are still there.
 */
public interface SnapshotInstaller extends AutoCloseable {
    /**
     * Starts on the snapshot that has this map. The one before may be unfinished, and what it {@linkplain #reach reached} is kept.
     *
     * @param floor the writes that are staged for every key already. Their entries are dropped, as the store's own are
     */
    void begin(ClockMap map, ClockMap floor);

    default void begin(ClockMap map) {
        begin(map, ClockMap.EMPTY);
    }

    /** @param check is given each clock of the latest snapshot before the lineage is, and may throw to fail its chunk */
    void checkClocksWith(Consumer<Clock> check);

    /** @param check hears of each new tombstone of the latest snapshot and the writes after it, and may throw to fail a later call */
    void checkTombstonesWith(TombstoneListener check);

    /** @param refuse is run if the latest snapshot, or a write after it, has anything new about users. It throws, to fail a later call */
    void refuseUsersWith(Runnable refuse);

    /**
     * Stages the next chunk, and adds any clocks that it carries to the lineage. May block.
     *
     * @throws MalformedException if this chunk or an earlier one is unsound; the installer is then of no more use
     */
    void add(byte[] chunk);

    /**
     * The reclaimed map of the latest snapshot's source, if the store was below it; otherwise empty. Such a snapshot is
     * <em>joined</em>: compared with the store's rows as its chunks come, to find the values that were removed. That
     * misses any value of this map that is staged from an earlier pass, or that the store gains before the install.
     */
    ClockMap joinedBelow();

    /**
     * Writes that the latest snapshot's map stands for at its source, and may not here, where a thief has had some of its
     * clocks defined otherwise. Empty in an honest fleet.
     */
    default ClockMap impliedAtSource() {
        return ClockMap.EMPTY;
    }

    /** Passes on the {@link SnapshotChunk#completeBefore} of the chunk just added. The next snapshot starts there. */
    void reach(byte[] key);

    /** Stages blocks, without any write that the store has. Bad ones fail a later call. May block. */
    void addWrites(List<Block> blocks);

    /**
     * Merges all that is staged into the store, durably and at one instant. Only {@link Store#applyLocal} and reads run
     * meanwhile, and are not held up. The store must have applied whatever the snapshots left out.
     *
     * @param map the writes that the staged rows add up to, together with the store's own
     * @throws MalformedException if the chunks were unsound or the last snapshot is unfinished; nothing was changed
     */
    void install(ClockMap map);

    /** Closes it, and frees the space of all that it or an earlier installer has staged. */
    void discard();

    /** Leaves the staged files for the next installer. */
    @Override
    void close();
}
