package tideline.sync.snapshot.staging;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;

/** One thing that arrived in the course of a transfer. The sequence of them is all of the transfer's state. */
public sealed interface SpoolEntry {
    /**
     * Opens a snapshot of {@code map} that leaves out {@code base}, and starts at the key reached so far.
     *
     * @param applied what the store had at that moment
     * @param compacted whether the source's log could have given a delta instead
     */
    record Start(long snapshotId, ClockMap base, ClockMap map, ClockMap applied, boolean compacted)
            implements SpoolEntry {}

    /** The snapshot that has just been opened may add nothing but the writes of this writer. */
    record Confined(String writer) implements SpoolEntry {}

    record Chunk(byte[] bytes) implements SpoolEntry {}

    /** The pass is complete for all keys below this one. */
    record KeyReached(byte[] key) implements SpoolEntry {}

    /** The pass is complete. */
    record End() implements SpoolEntry {}

    /** Blocks of the tail. */
    record Writes(List<byte[]> blocks) implements SpoolEntry {}

    default void writeTo(ByteWriter out) {
        switch (this) {
            case Start(long snapshotId, var base, var map, var applied, boolean compacted) -> {
                base.writeTo(out.oneByte('S').fixedLong(snapshotId));
                map.writeTo(out);
                applied.writeTo(out);
                out.bool(compacted);
            }
            case Confined(var writer) -> out.oneByte('O').string(writer);
            case Chunk(var bytes) -> out.oneByte('C').sized(bytes);
            case KeyReached(var key) -> out.oneByte('K').sized(key);
            case End() -> out.oneByte('E');
            case Writes(var blocks) -> out.oneByte('W').list(blocks, (block, _) -> out.sized(block));
        }
    }

    static SpoolEntry readFrom(ByteReader in) {
        return switch (in.oneByte()) {
            case 'S' ->
                new Start(
                        in.fixedLong(), ClockMap.readFrom(in), ClockMap.readFrom(in), ClockMap.readFrom(in), in.bool());
            case 'O' -> new Confined(in.string());
            case 'C' -> new Chunk(in.sized());
            case 'K' -> new KeyReached(in.sized());
            case 'E' -> new End();
            case 'W' -> new Writes(in.list(ByteReader::sized));
            default -> throw new MalformedException("unknown kind of spool entry");
        };
    }
}
