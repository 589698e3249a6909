package tideline.sync.wire;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/**
 * A contact's answer to a roll call. A replica takes an answer only once it holds all that the peer which passed it on
 * held. So whoever has the answer has every write that the contact had when it heard of the call.
 *
 * @param call the {@link Member#disk} of the member that is calling
 * @param by the contact's disk
 * @param isFinal false if the contact's own roll call was open, so that the answers to that call are needed too
 */
public record Answer(long call, long by, boolean isFinal) {
    public void writeTo(ByteWriter out) {
        out.fixedLong(call).fixedLong(by).bool(isFinal);
    }

    public static Answer readFrom(ByteReader in) {
        return new Answer(in.fixedLong(), in.fixedLong(), in.bool());
    }
}
