package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;

/** From a replica that is filling a spare store, to replace a damaged one. */
public sealed interface SpareMessage extends Message.Tagged {
    /** Goes before a request. The source may leave out only the floor of its {@link Message.Resume}, and not what is logged. */
    record ForSpareStore(long stream) implements SpareMessage {
        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, stream);
        }
    }

    static SpareMessage read(int kind, FieldReader in, ClockMap base) {
        MalformedException.unless(kind == 1, "an unknown message about a spare store");
        return new ForSpareStore(in.numberUpTo(1, Long.MAX_VALUE));
    }
}
