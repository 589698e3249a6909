package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;

/** Gives the holder of a grant the users whose rights lie within it. No range of keys could select those. */
public sealed interface GrantMessage extends Message.Tagged {
    /** From the holder, as the link comes up and after each list. The depot answers once it has another list. */
    record UsersHeld(long digest, ClockMap asOf) implements GrantMessage {
        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, digest).value(2, asOf::writeTo);
        }
    }

    /**
     * A part of the bytes of a list.
     *
     * @param isNewer whether the depot has every change that the holder's list has
     */
    record Users(byte[] part, boolean isLast, boolean isNewer) implements GrantMessage {
        @Override
        public int kind() {
            return 2;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.bytes(1, part).flag(2, isLast).flag(3, isNewer);
        }
    }

    static GrantMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 -> new UsersHeld(in.number(1), WireFields.bounded(in.value(2, ClockMap::readFrom)));
            case 2 -> new Users(in.bytes(1), in.flag(2), in.flag(3));
            default -> throw new MalformedException("an unknown message about grants");
        };
    }
}
