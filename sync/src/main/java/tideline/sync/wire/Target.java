package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;

/**
 * Writes that a member has announced, and that a replica must hold before it is current.
 *
 * @param sequence that of the holder's {@link Listing} when it announced them. A later retirement ends the target. So does
 *     a later edition, because the holder may have lost the writes since. If it has not, it announces them again.
 * @param certificate the holder's, whose revocation ends the target too
 */
public record Target(String holder, long sequence, String certificate, ClockMap writes) {
    /** In place of a sequence that an earlier release did not save. The replica then takes the time of its start. */
    public static final long UNDATED = Member.MOST;

    public Target with(ClockMap otherWrites) {
        return new Target(holder, sequence, certificate, otherWrites);
    }

    /** @param base a map that the reader has too */
    public void writeTo(FieldWriter out, ClockMap base) {
        out.value(1, to -> to.string(holder))
                .number(2, sequence)
                .string(3, certificate)
                .value(4, to -> writes.writeChanges(base, to));
    }

    public static Target readFrom(FieldReader in, ClockMap base) {
        return new Target(
                in.value(1, Clock::readWriter),
                in.numberUpTo(2, Member.MOST),
                Member.readCertificate(in, 3),
                in.value(4, from -> WireFields.readMap(base, from)));
    }
}
