package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;

/** How a train times its route to a depot that has {@linkplain Message.WaitQuoted quoted} no wait, before they link. */
public sealed interface SpeedMessage extends Message.Tagged {
    int MOST_BYTES = 4 << 20;

    record PaddingWanted(int bytes) implements SpeedMessage {
        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, bytes);
        }
    }

    /** So many bytes that mean nothing. */
    record Padding(int bytes) implements SpeedMessage {
        @Override
        public int kind() {
            return 2;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.bytes(1, new byte[bytes]);
        }
    }

    static SpeedMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 -> new PaddingWanted((int) in.numberUpTo(1, MOST_BYTES));
            case 2 -> new Padding(in.bytes(1).length);
            default -> throw new MalformedException("an unknown message about a route's speed");
        };
    }
}
