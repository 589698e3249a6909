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

    /** Asks a depot to sign for what it holds of these writes, or a train to send the signed maps that it keeps. */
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

    /** A member's certificate, ahead of the first block on this link that has a seal by its key. */
    record Certificate(byte[] encoded) implements TrustMessage {
        @Override
        public int kind() {
            return 4;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.bytes(1, encoded);
        }
    }

    /**
     * The base map of some seals' needs, ahead of the first block that names it.
     *
     * @param changes from the last that the sender sent on this link
     */
    record Base(byte[] changes) implements TrustMessage {
        @Override
        public int kind() {
            return 5;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.bytes(1, changes);
        }
    }

    static TrustMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 -> new LevelReached((int) in.numberUpTo(1, Short.MAX_VALUE));
            case 2 -> new Signed(in.bytes(1));
            case 3 -> new SignatureWanted(WireFields.bounded(in.value(1, ClockMap::readFrom)));
            case 4 -> new Certificate(in.bytes(1));
            case 5 -> new Base(in.bytes(1));
            default -> throw new MalformedException("an unknown message about trust");
        };
    }
}
