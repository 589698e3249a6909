package tideline.sync.fork;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.Clock;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.merge.RecordState;
import tideline.record.origin.WriteRemains;
import tideline.record.update.BranchLists;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.host.Environment;

/**
 * Writes both branches of a {@linkplain Forks fork} again, under clocks that nobody has heard of: first this replica's,
 * which peers with the other branch would never take, and then the peer's, which holders of this one never would.
 *
 * <p>A copy has only the values of its original that still stand, so it undoes no later write, and copying twice is
 * harmless. It ranks just above the original and does away with it, so replicas show the same whichever branch they
 * were given. On the commit lane.
 */
public final class ForkCopies {
    private static final int MOST_WRITES = 10_000;
    private static final int MOST_BYTES = 1 << 20;

    /** Ids that are this far apart keep their order when they are bound to a writer. */
    private static final long ID_STEP = 1L << 25;

    /** Originals that get one clock's next tags. */
    private record Batch(long clock, List<Write> originals) {}

    private final Environment env;
    private final long agreedTick;
    private final long ownClock;

    /** Under one clock a copy would replace another in the same field, where their originals are in conflict. */
    private final long theirClock;

    private final Queue<Block> theirs;

    /** Copies are this replica's own writes, so a thief's made-up branch must not change users by way of them. */
    private final boolean mayCopyUsers;

    private final boolean isExact;
    private TickSpan left;
    private @Nullable Batch batch;
    private boolean leavesTrace;

    /**
     * @param own this replica's writes that are to be copied, which may be none
     * @param isExact whether those are known to be the whole of its branch, and no more
     */
    public ForkCopies(
            Environment env, TickSpan own, List<Block> theirs, boolean isPeerTrusted, boolean isExact, long chance) {
        this.isExact = isExact;
        mayCopyUsers = env.isDepot() && isPeerTrusted;
        this.env = env;
        this.theirs = new ArrayDeque<>(theirs);
        agreedTick = own.afterTick();
        left = own;
        // Of two writes with one stamp, the one with the higher clock wins.
        long above = own.clock()
                + ID_STEP
                + Long.remainderUnsigned(chance, (Long.MAX_VALUE - own.clock() - 3 * ID_STEP) | 1);
        theirClock = Clock.idFor(env.name(), above);
        ownClock = Clock.idFor(env.name(), above + ID_STEP);
    }

    /**
     * A write whose record cannot be read is copied whole.
     *
     * @param agreedTick the last of the originals' clock that names the same write everywhere
     * @param after the copies' tags follow this one
     */
    public static List<Write> copiesOf(List<Write> originals, long agreedTick, Tag after, View view) {
        var records = new RecordOutlines(view, originals);
        Map<Tag, Set<String>> totals = BranchLists.lastTotalsIn(originals);
        Function<Write, Optional<Write>> copyOf = write -> Optional.ofNullable(
                WriteRemains.of(write, recordOf(write, records).survivors())
                        .copy(write.tag(), agreedTick, totals.getOrDefault(write.tag(), Set.of())));
        return retagged(
                RecordOutlines.byRecord(originals, copyOf).stream()
                        .flatMap(Optional::stream)
                        .toList(),
                after);
    }

    /**
     * The part of the peer's branch that a new store would not bring, since this replica's branch and its copies replace it
     * under their common clock. That is all in the same records, and {@linkplain BranchLists#countersIn the counters} of the
     * rest. Under tags that mean nothing.
     *
     * @param own this replica's branch to its very end, which may be far beyond the peer's. It blocks while that is read
     */
    public static List<Block> atRiskIn(List<Block> copies, TickSpan own, Environment env) {
        List<Write> theirs =
                copies.stream().flatMap(block -> block.writes().stream()).toList();
        Set<Key> untouched = theirs.stream().map(Write::key).collect(Collectors.toCollection(HashSet::new));
        for (TickSpan left = own; !left.isEmpty() && !untouched.isEmpty(); ) {
            List<Write> writes = left.readFirst(env.storage(), MOST_WRITES, MOST_BYTES);
            if (writes.isEmpty()) {
                // Nothing says which records the rest has changed.
                return copies;
            }
            writes.forEach(write -> untouched.remove(write.key()));
            left = left.after(writes.getLast().tag().tick());
        }
        List<Write> atRisk = theirs.stream()
                .flatMap(copy -> untouched.contains(copy.key())
                        ? BranchLists.countersIn(List.of(copy)).stream()
                        : Stream.of(copy))
                .toList();
        return atRisk.isEmpty()
                ? List.of()
                : Blocks.encode(retagged(atRisk, atRisk.getFirst().tag()), env.lineage());
    }

    /** Reads the next few originals, unless the last have yet to be logged. False if there are no more that the log can give. */
    public boolean readOn() {
        if (batch == null) {
            List<Write> own = left.isEmpty() ? List.of() : left.readFirst(env.storage(), MOST_WRITES, MOST_BYTES);
            left = left.after(
                    own.isEmpty() ? left.lastTick() : own.getLast().tag().tick());
            batch = !own.isEmpty()
                    ? new Batch(ownClock, own)
                    : theirs.isEmpty()
                            ? null
                            : new Batch(
                                    theirClock,
                                    theirs.remove().writes().stream()
                                            .filter(write -> mayCopyUsers
                                                    || !write.key().collection().equals(Key.USERS))
                                            .toList());
        }
        return batch != null;
    }

    /** Of what {@link #readOn} has read. There may be none. */
    public List<Write> copies(View view) {
        if (!(batch instanceof Batch(long clock, List<Write> originals))) {
            return List.of();
        }
        var after = new Tag(clock, env.causalContext(env.newest()).tickOf(clock));
        List<Write> untagged =
                new ArrayList<>(clock == ownClock ? copiesOf(originals, agreedTick, after, view) : originals);
        if (clock == ownClock) {
            untagged.addAll(BranchLists.of(originals, isExact));
        }
        List<Write> copies = retagged(untagged, after);
        leavesTrace |= copies.stream().anyMatch(ForkCopies::leavesClaimOfOriginal);
        return copies;
    }

    /**
     * A patch that sets no value claims that its record exists, and a copy cannot remove that claim without the earlier values
     * of its clock. Holders of one branch would then keep an empty record after holders of the other had deleted it.
     */
    public boolean leavesTrace() {
        return leavesTrace;
    }

    public void noteLogged() {
        batch = null;
    }

    private static boolean leavesClaimOfOriginal(Write copy) {
        return copy.op() == Op.PATCH && copy.fields().stream().allMatch(field -> field.json() == null);
    }

    public static List<Write> retagged(List<Write> writes, Tag after) {
        List<Write> copies = new ArrayList<>();
        writes.forEach(write -> copies.add(write.withTag(new Tag(after.clock(), after.tick() + copies.size() + 1))));
        return copies;
    }

    private static RecordState recordOf(Write write, RecordOutlines records) {
        try {
            return Optional.ofNullable(records.of(write)).orElseGet(() -> RecordState.of(write));
        } catch (StoreDamagedException _) {
            return RecordState.of(write);
        }
    }
}
