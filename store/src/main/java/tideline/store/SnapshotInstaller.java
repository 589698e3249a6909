package tideline.store;

import tideline.clock.MalformedException;

/** Stages a snapshot's chunks out of sight, and then merges them in. For one thread at a time. */
public interface SnapshotInstaller extends AutoCloseable {
    /**
     * Stages the next chunk, and adds any clocks that it carries to the lineage. May block.
     *
     * @throws MalformedException if this chunk or an earlier one is unsound; the installer is then of no more use
     */
    void add(byte[] chunk);

    /**
     * Merges the snapshot and its map into the store, durably and at one instant. Only {@link Store#applyLocal} and
     * reads run meanwhile, and are not held up. The store must have applied the base that the snapshot was trimmed by.
     *
     * @throws MalformedException if the chunks were unsound or incomplete; nothing was changed
     */
    void install();

    /** Discards whatever is staged. */
    @Override
    void close();
}
