package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;

/**
 * Writes that a member has announced, and that a replica must hold before it is current.
 *
 * @param sequence that of the holder's {@link Listing} when it announced them
 * @param bootId the {@link Member#bootId} of the depot that announced them. It is 0 for a train, or if an earlier release saved or
 *     relayed the target.
 * @param certificate the holder's, whose revocation ends the target too
 */
public record Target(String holder, long sequence, long bootId, String certificate, ClockMap writes) {
    /** In place of a sequence that an earlier release did not save. The replica then takes the time of its start. */
    public static final long UNDATED = Member.MOST;

    public Target with(ClockMap otherWrites) {
        return new Target(holder, sequence, bootId, certificate, otherWrites);
    }

    /** Whether one boot of the holder is known to have announced both. */
    public boolean isOfSameBootAs(Target other) {
        return (bootId == 0 || other.bootId == 0) ? sequence == other.sequence : bootId == other.bootId;
    }

    /** For two targets of the same boot. */
    public Target union(Target other) {
        long knownBootId = bootId == 0 ? other.bootId : bootId;
        return new Target(
                holder, Math.max(sequence, other.sequence), knownBootId, certificate, writes.union(other.writes));
    }

    /** @param base a map that the reader has too */
    public void writeTo(FieldWriter out, ClockMap base) {
        out.value(1, to -> to.string(holder))
                .number(2, sequence)
                .string(3, certificate)
                .value(4, to -> writes.writeChanges(base, to))
                .number(5, bootId);
    }

    public static Target readFrom(FieldReader in, ClockMap base) {
        return new Target(
                in.value(1, Clock::readWriter),
                in.numberUpTo(2, Member.MOST),
                in.number(5),
                Member.readCertificate(in, 3),
                in.value(4, from -> WireFields.readMap(base, from)));
    }
}
