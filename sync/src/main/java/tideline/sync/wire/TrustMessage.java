package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;

/** About whose word a replica takes for a write. */
public sealed interface TrustMessage extends Message.Tagged {
    /** The sender's feature level, as the link comes up and whenever it rises. */
    record LevelReached(int level) implements TrustMessage {
        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, level);
        }
    }

    /** @param coded a signed map, as its changes from those that the sender has sent before on this link */
    record Signed(byte[] coded) implements TrustMessage {
        @Override
        public int kind() {
            return 2;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.bytes(1, coded);
        }
    }

    /** Asks the receiver to sign for what it can of these writes. A train also sends all the signed maps that it keeps. */
    record SignatureWanted(ClockMap writes) implements TrustMessage {
        @Override
        public int kind() {
            return 3;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.value(1, writes::writeTo);
        }
    }

    static TrustMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 -> new LevelReached((int) in.numberUpTo(1, Short.MAX_VALUE));
            case 2 -> new Signed(in.bytes(1));
            case 3 -> new SignatureWanted(WireFields.bounded(in.value(1, ClockMap::readFrom)));
            default -> throw new MalformedException("an unknown message about trust");
        };
    }
}
