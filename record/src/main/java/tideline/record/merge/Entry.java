package tideline.record.merge;

import tideline.clock.ByteReader;
import tideline.clock.Horizon;

/** One fact about a record, which one write brought. */
sealed interface Entry permits Version, Removal {
    /** Whether the write that brought it is among these. A removal was brought by its remover. */
    default boolean isKnownTo(Horizon held) {
        return switch (this) {
            case Version version -> held.covers(version.clock(), version.tick());
            case Removal removal -> held.covers(removal.removerClock(), removal.removerTick());
        };
    }

    static Entry read(byte[] bytes, ByteReader in) {
        int kind = in.oneByte();
        return kind == Removal.KIND ? Removal.read(bytes, in) : Version.read(kind, bytes, in);
    }
}
