package tideline.record.merge;

import tideline.clock.ByteReader;
import tideline.clock.Coverage;

/** One fact about a record, which one write brought. */
sealed interface Entry permits Version, Removal {
    static Entry read(byte[] bytes, ByteReader in) {
        int kind = in.oneByte();
        return kind == Removal.KIND ? Removal.read(bytes, in) : Version.read(kind, bytes, in);
    }

    /** Whether the write that brought it is among these. */
    boolean isKnownTo(Coverage held);
}
