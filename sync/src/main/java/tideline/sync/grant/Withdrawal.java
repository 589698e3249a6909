package tideline.sync.grant;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.outbox.Outbox;
import tideline.record.range.RangeSet;

/**
 * The decision to give up the tags of an unsent write that the grant forbids, and of all own writes that follow it. No depot
 * can admit those. It is saved in the outbox's root, and {@link GrantReissue} carries it out at the next start.
 *
 * @param first the first write of the commit that has the forbidden one
 * @param before all that this commit follows
 */
record Withdrawal(Tag first, ClockMap before, RangeSet grant, long chance) {
    private static final String KEY = "withdrawal";

    static @Nullable Withdrawal in(Outbox outbox) {
        if (!(outbox.root().get(KEY) instanceof byte[] bytes)) {
            return null;
        }
        var in = new ByteReader(bytes);
        return new Withdrawal(
                new Tag(in.fixedLong(), in.tick()), ClockMap.readFrom(in), RangeSet.readFrom(in), in.fixedLong());
    }

    static void removeFrom(Outbox outbox) {
        outbox.root().stage(KEY, null);
    }

    void saveIn(Outbox outbox) {
        var out = new ByteWriter().fixedLong(first.clock()).varLong(first.tick());
        before.writeTo(out);
        grant.writeTo(out);
        outbox.root().put(KEY, out.fixedLong(chance).toBytes());
    }

    boolean isFollowedBy(ClockMap writes, Lineage lineage) {
        return new CausalContext(lineage, writes).covers(first);
    }
}
