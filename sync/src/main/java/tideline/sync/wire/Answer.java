package tideline.sync.wire;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Clock;

/**
 * A contact's answer to a roll call. A replica takes an answer only once it holds the map that the contact or a depot gave
 * with it. So whoever has the answer has every write that the contact had when it heard of the call.
 *
 * @param call the {@link Member#disk} of the member that is calling
 * @param name the contact's, as is the disk
 * @param isFinal false if the contact's own roll call was open, so that the answers to that call are needed too
 */
public record Answer(long call, String name, long disk, boolean isFinal) {
    /** For a member that cannot hear of the call, whatever its disk. */
    public static Answer onBehalfOf(String name, long call) {
        return new Answer(call, name, Member.STAND_IN_DISK, true);
    }

    public void writeTo(ByteWriter out) {
        out.fixedLong(call).string(name).fixedLong(disk).bool(isFinal);
    }

    public static Answer readFrom(ByteReader in) {
        return new Answer(in.fixedLong(), Clock.readWriter(in), in.fixedLong(), in.bool());
    }
}
