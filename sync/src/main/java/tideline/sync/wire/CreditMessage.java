package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;

/** The receiver's part in flow control, where many senders share its memory. */
public sealed interface CreditMessage extends Message.Tagged {
    /** From a depot to a train: how many bytes of its delta may be unconfirmed, until the depot says otherwise. */
    record Credit(long bytes) implements CreditMessage {
        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, bytes);
        }
    }

    static CreditMessage read(int kind, FieldReader in, ClockMap base) {
        MalformedException.unless(kind == 1, "an unknown message about credit");
        return new Credit(in.numberUpTo(1, Integer.MAX_VALUE));
    }
}
