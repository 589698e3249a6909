package tideline.store.api;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.DiskFullException;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.record.update.UpdatedFields;
import tideline.record.update.WrongTypeException;

/**
 * The merged state of the writes applied so far. The log is its write-ahead log: after a crash it holds at least what
 * {@link #flushed} said, and is given the rest again before anything reads it. Applying a write twice is harmless.
 *
 * <p>Two threads write to it, and neither waits for the other: one for local writes, one for remote writes and
 * installs. Anything that writes may throw {@link DiskFullException}, and anything at all {@link
 * StoreDamagedException}.
 */
public interface Store extends AutoCloseable {
    /** What a view taken now would show. From any thread, without blocking. */
    ClockMap applied();

    /** The records that it keeps. A write to any other only advances its maps. From any thread, without blocking. */
    default Scope scope() {
        return Scope.ALL;
    }

    /** What a crash would leave. From any thread, without blocking. */
    ClockMap flushed();

    /** From any thread. */
    View view();

    /**
     * As {@link #view}, for one that will be open for long, as an export's is. It shows at least all that was applied
     * before the call. May block.
     */
    default View lastingView() {
        return view();
    }

    /**
     * Makes writes of a writer's edits, with consecutive ticks from {@code first}. Each sees the edits before it, and
     * its stamp outranks all that came before it in its record. Changes nothing that is shown. On the local thread.
     *
     * @param choose picks the edits, given the very view that their writes are made from. So a write never replaces a
     *     value that arrived after its precondition was checked.
     * @param first its clock need not be in the lineage yet
     * @throws WrongTypeException if an edit's operator does not suit its field
     * @throws TooHeavyException if that would take long, or much memory
     */
    List<Write> prepare(Function<View, List<Edit>> choose, String writer, Tag first, WallTime now);

    /** For edits without preconditions. */
    default List<Write> prepare(List<Edit> edits, String writer, Tag first, long wallMillis) {
        return prepare(_ -> edits, writer, first, new WallTime(wallMillis));
    }

    /** For writes that the caller makes itself, under a clock that takes no edits. On the local thread. */
    List<Write> prepareAsGiven(Function<View, List<Write>> make, String writer);

    /**
     * Does the reading for edits that are too heavy to {@link #prepare}. From any thread, while other writes go on. There is one at a time. Until
     * the draft is shown or closed, no other local write may be made to the same records.
     */
    Draft draft(Function<View, List<Edit>> choose, String writer, long clock);

    /**
     * Whether the writer must take another clock, in place of going on from this tag: a forged tombstone lies in wait for
     * it, or its stamps take too much memory to remember. On the local thread.
     */
    boolean isSpent(Tag first);

    /** Shows prepared writes, now logged, at one instant. On the local thread, before the next {@link #prepare}. */
    void applyLocal(List<Write> writes, List<TickRanges> spans);

    /**
     * {@link Block#verify Verifies} a peer's blocks. A store may also do here, while it has them decoded, some of
     * the work of applying them. Changes nothing. From any thread.
     */
    default void verify(List<Block> blocks) {
        blocks.forEach(Block::verify);
    }

    /** Shows logged blocks, given in log order, at one instant. Large batches cost less a write. On the remote thread. */
    void apply(List<Block> blocks);

    /** As {@link #apply}, at a start. What was held in memory on a full disk before a crash must fit there again. */
    default void replay(List<Block> blocks) {
        apply(blocks);
    }

    /** The most that one {@link #apply} should be given, as a sum of {@link Block#rawBytes}. */
    long batchLimitBytes();

    /** Whether large batches of remote writes have come in the last moments. From any thread. */
    default boolean isTakingBacklog() {
        return false;
    }

    /** Blocks until {@link #flushed} covers all that was applied before the call. From any thread. */
    void flush();

    /** Starts a snapshot. From any thread. */
    SnapshotReader readSnapshot(SnapshotRequest request);

    default SnapshotReader readSnapshot(ClockMap base, byte[] fromKey) {
        return readSnapshot(new SnapshotRequest(base, fromKey, ClockMap.EMPTY, RangeSet.ALL));
    }

    default SnapshotReader readSnapshot(ClockMap base) {
        return readSnapshot(base, new byte[0]);
    }

    /**
     * Starts to receive snapshots. Only one installer is open at a time. From any thread.
     *
     * @param held what was applied when the transfer began, perhaps before a restart. Until it ends, nothing beyond that
     *     may be {@linkplain #reclaim reclaimed}
     */
    SnapshotInstaller stageSnapshot(ClockMap held);

    default SnapshotInstaller stageSnapshot() {
        return stageSnapshot(applied());
    }

    /** The tombstones that these writes made may be gone. It never goes back. From any thread, without blocking. */
    ClockMap reclaimed();

    /**
     * Raises the reclaimed map, durably. The tombstones are then dropped in the background. From any thread; may block.
     *
     * @param map one that the store has applied, at some instant, so that it covers whatever its writes removed
     */
    void reclaim(ClockMap map);

    /** What {@link #readSnapshot} would cost, from a sample. Blocks for some tenths of a second. From any thread. */
    SnapshotCost estimateSnapshot(ClockMap base);

    /**
     * A snapshot that was made ahead of time, and so costs next to nothing to send. It has at least all that {@link
     * #readSnapshot} would have had at its map. Quick. From any thread.
     *
     * @return null if nothing that is prepared reaches back to {@code base}
     */
    default @Nullable PreparedSnapshot preparedSnapshot(ClockMap base, byte[] fromKey, RangeSet ranges) {
        return null;
    }

    /** One for each file, the oldest first. From any thread. */
    default List<FileCheck> fileChecks() {
        return List.of();
    }

    @Override
    void close();

    /** Where it may have counters or sets, which release 0.4.0 cannot read. From any thread, without blocking. */
    UpdatedFields updatedFields();

    /** Whether it has users, roles, rules or history, even deleted ones, which release 0.4.0 cannot read. It may read two blocks. */
    default boolean hasInternalRecords() {
        return false;
    }
}
