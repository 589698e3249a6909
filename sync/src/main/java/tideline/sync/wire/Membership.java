package tideline.sync.wire;

import java.util.Comparator;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;

/**
 * Which fleet a replica believes it is in, and how good its claim is. There is no registry, so of two replicas that
 * disagree, the one with the weaker claim either joins the other or is refused.
 */
public record Membership(long fleetId, Rank rank, boolean hasData) {
    public static final Comparator<Membership> WEAKEST_FIRST = Comparator.comparing(Membership::rank)
            .thenComparing(Membership::hasData)
            .thenComparingLong(Membership::fleetId);

    public enum Rank {
        /** A new train's id, which always gives way. */
        NONE,
        /** A new depot's id, which may become the fleet's. */
        PROPOSED,
        /** Founded by a depot that has met nobody since. */
        ALONE,
        AMONG_DEPOTS,
        WITH_TRAINS,
        /** Given by an operator. */
        NAMED
    }

    public boolean isFounded() {
        return rank.compareTo(Rank.ALONE) >= 0;
    }

    /** Whether joining another fleet would mix two fleets' data. */
    public boolean isCommitted() {
        return isFounded() && hasData;
    }

    public void writeTo(ByteWriter out) {
        out.fixedLong(fleetId).oneByte(rank.ordinal()).bool(hasData);
    }

    public static Membership readFrom(ByteReader in) {
        return new Membership(in.fixedLong(), Codec.readEnum(in, Rank.values()), in.bool());
    }
}
