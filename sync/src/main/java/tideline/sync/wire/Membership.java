package tideline.sync.wire;

import java.util.List;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.MalformedException;

/**
 * Which fleet a replica believes it is in, and how good its claim is.
 *
 * @param formerIds other ids that this fleet has gone by, and that members who were away may still have
 * @param foundedAlone whether the fleet was founded by a depot that has no peers
 */
public record Membership(long fleetId, List<Long> formerIds, Rank rank, boolean foundedAlone, boolean hasData) {
    public static final int MOST_FORMER_IDS = 8;

    public enum Rank {
        /** A new train's id, which always gives way. */
        NONE,
        /** A new depot's id, which may become the fleet's. */
        PROPOSED,
        FOUNDED,
        WITH_TRAINS,
        /** Given by an operator. */
        NAMED
    }

    public boolean isFounded() {
        return rank.compareTo(Rank.FOUNDED) >= 0;
    }

    /** Whether joining another fleet would mix two fleets' data. */
    public boolean isCommitted() {
        return isFounded() && hasData;
    }

    /** Whether the other's id has been given up for this one. */
    public boolean succeeds(Membership other) {
        return formerIds.contains(other.fleetId);
    }

    public void writeTo(ByteWriter out) {
        out.fixedLong(fleetId).list(formerIds, (id, _) -> out.fixedLong(id));
        out.oneByte(rank.ordinal()).bool(foundedAlone).bool(hasData);
    }

    public static Membership readFrom(ByteReader in) {
        long fleetId = in.fixedLong();
        List<Long> formerIds = in.list(ByteReader::fixedLong);
        MalformedException.unless(formerIds.size() <= MOST_FORMER_IDS, "too many former ids");
        return new Membership(fleetId, formerIds, Codec.readEnum(in, Rank.values()), in.bool(), in.bool());
    }
}
