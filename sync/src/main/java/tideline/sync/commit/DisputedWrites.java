package tideline.sync.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.entry.RecordVersion;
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
    private final long ownClock;

    /** Under one clock a copy would replace another in the same field, where their originals are in conflict. */
    private final long theirClock;

    private final Queue<Block> theirs;
    private TickSpan left;

    DisputedWrites(Environment env, TickSpan own, List<Block> theirs, long chance) {
        this.env = env;
        this.theirs = new ArrayDeque<>(theirs);
        agreedTick = own.afterTick();
        left = own;
        // Of two writes with one stamp, the one with the higher clock wins.
        theirClock = own.clock() + 1 + Long.remainderUnsigned(chance, (Long.MAX_VALUE - own.clock() - 2) | 1);
        ownClock = theirClock + 1;
    }

    /** @param after the copies' tags follow this one */
    public static List<Write> copiesOf(List<Write> originals, long agreedTick, Tag after, View view) {
        List<Write> copies = new ArrayList<>();
        for (Write write : originals) {
            Tag tag = new Tag(after.clock(), after.tick() + copies.size() + 1);
            if (WriteRemains.of(write, survivorsOf(write, view)).copy(tag, agreedTick) instanceof Write copy) {
                copies.add(copy);
            }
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
        List<Write> originals = left.isEmpty() ? List.of() : left.readFirst(env, MOST_WRITES, MOST_BYTES);
        if (!originals.isEmpty()) {
            try (View view = env.store().view()) {
                List<Write> copies = copiesOf(originals, agreedTick, lastOf(ownClock), view);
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

    /** A record that is too large to merge at once, or that cannot be read, is taken to be as the write left it. */
    private static List<RecordVersion> survivorsOf(Write write, View view) {
        try {
            if (view.find(write.key()) instanceof RecordState state) {
                return state.survivors();
            }
        } catch (StoreDamagedException _) {
            // The write is safer copied than lost.
        }
        return RecordState.of(write).survivors();
    }
}
