package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.Clock;

/**
 * The boot of a depot that gave a {@link Target}.
 *
 * @param knownMillis a time by which the target had been given. It is on a replica's steady clock, and in a message it is
 *     relative to the moment of sending. A delay on the way therefore makes it later, which is the safe side.
 */
public record AwaitedBoot(String holder, long bootId, long knownMillis) {
    public AwaitedBoot shifted(long millis) {
        return new AwaitedBoot(holder, bootId, knownMillis + millis);
    }

    void writeTo(FieldWriter out) {
        out.value(1, to -> to.string(holder)).number(2, bootId).number(3, -knownMillis);
    }

    static AwaitedBoot readFrom(FieldReader in) {
        return new AwaitedBoot(in.value(1, Clock::readWriter), in.number(2), -in.numberUpTo(3, Member.MOST));
    }
}
