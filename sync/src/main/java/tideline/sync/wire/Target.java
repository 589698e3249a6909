package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;

/**
 * Writes that a member has announced, and that a replica must hold before it is current.
 *
 * @param sequence dates the target: it is that of the holder's {@link Listing} when it announced them
 * @param run 0, unless the holder runs the previous release and so gave no date. It is then its {@link Message.Hello#instance}.
 * @param certificate the holder's, whose revocation ends the target
 * @param writes those that are still lacking, so none once the target is met
 */
public record Target(String holder, long sequence, long run, String certificate, ClockMap writes) {
    /** In place of a sequence that an earlier release did not save. The replica then takes the time of its start. */
    public static final long UNDATED = Member.MOST;

    /** In place of the run of a target that counts as met only because an operator has given it up. */
    public static final long GIVEN_UP = 1;

    public Target(String holder, long sequence, String certificate, ClockMap writes) {
        this(holder, sequence, 0, certificate, writes);
    }

    public static Target met(String holder, long sequence, long run) {
        return new Target(holder, sequence, run, "", ClockMap.EMPTY);
    }

    public Target with(ClockMap otherWrites) {
        return new Target(holder, sequence, run, certificate, otherWrites);
    }

    /** @param base a map that the reader has too */
    public void writeTo(FieldWriter out, ClockMap base) {
        out.value(1, to -> to.string(holder))
                .number(2, sequence)
                .string(3, certificate)
                .value(4, to -> writes.writeChanges(base, to))
                .number(5, run);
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
