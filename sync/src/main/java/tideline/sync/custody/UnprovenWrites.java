package tideline.sync.custody;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickRanges;
import tideline.log.outbox.Root;
import tideline.sync.host.Environment;
import tideline.sync.host.Storage;

/**
 * The writes that this replica held when it found its outbox lost, or that it took in a snapshot from such a replica. They may
 * have had parcels, so none of them counts as settled until that is known again.
 *
 * <p>The map is saved in the outbox's root. {@link UnsettledWrites} guards it.
 */
public final class UnprovenWrites {
    private static final String KEY = "unproven";

    private final Environment env;
    private ClockMap heads = ClockMap.EMPTY;
    private CausalContext writes;

    UnprovenWrites(Environment env) {
        this.env = env;
        if (env.outbox().root().get(KEY) instanceof byte[] saved) {
            heads = ClockMap.readFrom(new ByteReader(saved)).meet(env.causalContext(env.newest()));
        }
        writes = env.causalContext(heads);
    }

    /** At a start, before anything is saved in the outbox. */
    public static void noteOutboxLost(Storage storage) {
        ClockMap held = storage.log().extent().newest().union(storage.store().flushed());
        if (!held.isEmpty()) {
            stage(held, storage.outbox().root());
        }
    }

    ClockMap heads() {
        return heads;
    }

    boolean hasAnyOf(long clock) {
        return !heads.isEmpty() && writes.covers(clock, 1);
    }

    boolean hasAnyOf(TickRanges ranges) {
        return !heads.isEmpty() && writes.overlap(ranges) > 0;
    }

    void settle(CausalContext known) {
        ClockMap left = heads.where(head -> !known.covers(head));
        if (left.size() < heads.size()) {
            changeTo(left);
        }
    }

    void add(ClockMap more) {
        changeTo(heads.union(more));
    }

    private void changeTo(ClockMap next) {
        heads = next;
        writes = env.causalContext(next);
        stage(next, env.outbox().root());
    }

    private static void stage(ClockMap heads, Root root) {
        var out = new ByteWriter();
        heads.writeTo(out);
        root.stage(KEY, heads.isEmpty() ? null : out.toBytes());
    }
}
