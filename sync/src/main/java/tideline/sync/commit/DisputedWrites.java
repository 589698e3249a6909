package tideline.sync.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.merge.RecordState;
import tideline.record.origin.WriteRemains;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.host.Environment;

/**
 * Writes a disputed clock's writes again, under clocks that nobody has heard of: first this replica's, which peers would
 * never take, and then the peer's, which this replica never would.
 *
 * <p>A copy has only the values of its original that still stand, so it undoes no later write. It ranks just above the
 * original and does away with it, so replicas show the same whichever they were given. On the commit lane.
 */
public final class DisputedWrites {
    private static final int MOST_WRITES = 10_000;

    /** Small, so that a disk that is nearly full can drop the originals as it goes. */
    private static final int MOST_BYTES = 1 << 20;

    /** Copies under one clock, which may be none. */
    record Batch(long clock, List<Write> writes, long throughTick) {}

    private final Environment env;
    private final long agreedTick;
    private final boolean areLacked;
    private final long ownClock;

    /** Under one clock a copy would replace another in the same field, where their originals are in conflict. */
    private final long theirClock;

    private final Queue<Block> theirs;
    private TickSpan left;

    /** Null unless damage has taken some of the originals from the log. */
    private @Nullable StoredOriginals inStore;

    DisputedWrites(Environment env, TickSpan own, List<Block> theirs, boolean areLacked, long chance) {
        this.areLacked = areLacked;
        this.env = env;
        this.theirs = new ArrayDeque<>(theirs);
        agreedTick = own.afterTick();
        left = own;
        // Of two writes with one stamp, the one with the higher clock wins.
        theirClock = own.clock() + 1 + Long.remainderUnsigned(chance, (Long.MAX_VALUE - own.clock() - 2) | 1);
        ownClock = theirClock + 1;
    }

    /**
     * @param after the copies' tags follow this one
     * @param areLacked whether some replica is known to have other writes under these tags. If not, a write whose record
     *     cannot be read is left alone, since a copy of all of it may bring back what has been removed.
     */
    public static List<Write> copiesOf(
            List<Write> originals, long agreedTick, Tag after, View view, boolean areLacked) {
        List<Write> copies = new ArrayList<>();
        var records = new RecordOutlines(view, originals);
        Function<Write, Optional<Write>> copyOf = write -> Optional.ofNullable(recordOf(write, records))
                .or(() -> areLacked ? Optional.of(RecordState.of(write)) : Optional.empty())
                .map(record -> WriteRemains.of(write, record.survivors()).copy(write.tag(), agreedTick));
        for (Optional<Write> copy : RecordOutlines.byRecord(originals, copyOf)) {
            copy.ifPresent(each -> copies.add(each.withTag(new Tag(after.clock(), after.tick() + copies.size() + 1))));
        }
        return copies;
    }

    /** The log need no longer keep this original, or those before it. */
    Tag lastCopied() {
        return new Tag(left.clock(), left.afterTick());
    }

    /** The next few. Null once all are logged that the log could give. */
    @Nullable
    Batch next() {
        List<Write> originals = left.isEmpty() ? List.of() : nextOriginals();
        if (!originals.isEmpty()) {
            try (View view = env.store().view()) {
                List<Write> copies = copiesOf(originals, agreedTick, lastOf(ownClock), view, areLacked);
                return new Batch(ownClock, copies, originals.getLast().tag().tick());
            }
        }
        return theirs.isEmpty() ? null : new Batch(theirClock, adopt(theirs.element()), left.afterTick());
    }

    void noteLogged(Batch batch) {
        left = left.after(batch.throughTick());
        if (batch.clock() == theirClock) {
            theirs.remove();
        }
    }

    /** Without proof that a peer lacks them, the store's are left alone, since this disk may have been rolled back. */
    private List<Write> nextOriginals() {
        List<Write> logged = left.readFirst(env, MOST_WRITES, MOST_BYTES);
        long cutoff = env.causalContext(env.log().extent().oldest()).tickOf(left.clock());
        if (!logged.isEmpty() || !areLacked || env.storage().salvage().isEmpty() || left.afterTick() >= cutoff) {
            return logged;
        }
        try (View view = env.store().view()) {
            if (inStore == null) {
                inStore = new StoredOriginals(env, new TickSpan(left.clock(), left.afterTick(), cutoff), view);
            }
            List<Write> rebuilt = inStore.readAfter(left.afterTick(), view, MOST_WRITES, MOST_BYTES);
            if (!rebuilt.isEmpty()) {
                return rebuilt;
            }
        } catch (StoreDamagedException damage) {
            env.storeHealth().note(damage);
        }
        left = left.after(cutoff);
        return left.isEmpty() ? List.of() : left.readFirst(env, MOST_WRITES, MOST_BYTES);
    }

    private List<Write> adopt(Block block) {
        List<Write> copies = new ArrayList<>();
        long tick = lastOf(theirClock).tick();
        for (Write write : block.writes()) {
            copies.add(write.withTag(new Tag(theirClock, ++tick)));
        }
        return copies;
    }

    private Tag lastOf(long clock) {
        return new Tag(clock, env.causalContext(env.newest()).tickOf(clock));
    }

    /** Null if it is too large even to outline, or is damaged. */
    private static @Nullable RecordState recordOf(Write write, RecordOutlines records) {
        try {
            return records.of(write);
        } catch (StoreDamagedException _) {
            return null;
        }
    }
}
