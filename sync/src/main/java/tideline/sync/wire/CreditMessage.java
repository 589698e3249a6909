package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;

/** Flow control, where many senders share a receiver's memory and fsyncs. */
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

    /** Follows a {@link Message.Writes}, and asks that it be logged without waiting for others to share the fsync. */
    record ClientWaits() implements CreditMessage {
        @Override
        public int kind() {
            return 2;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {}
    }

    static CreditMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 -> new Credit(in.numberUpTo(1, Integer.MAX_VALUE));
            case 2 -> new ClientWaits();
            default -> throw new MalformedException("an unknown message about credit");
        };
    }
}
