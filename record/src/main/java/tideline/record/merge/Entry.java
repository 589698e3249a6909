package tideline.record.merge;

import tideline.clock.ByteReader;

/** One fact about a record, which one write brought. */
sealed interface Entry permits Version, Removal {
    static Entry read(byte[] bytes, ByteReader in) {
        int kind = in.oneByte();
        return kind == Removal.KIND ? Removal.read(bytes, in) : Version.read(kind, bytes, in);
    }
}
