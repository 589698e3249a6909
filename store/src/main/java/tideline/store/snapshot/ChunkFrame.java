package tideline.store.snapshot;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;

/**
 * One piece of a snapshot, as it travels.
 *
 * <pre>format (1) | kind (1) | snapshot (8) | number | payload | CRC-32C of all that (4)</pre>
 *
 * @param snapshot random, so that the chunks of two snapshots are never taken for one
 * @param number counts from 0, so that none is lost or repeated
 */
public record ChunkFrame(Kind kind, long snapshot, long number, byte[] payload) {
    private static final int FORMAT = 5;

    public enum Kind {
        /** The highest stamp, and the map. */
        START,
        CLOCKS,
        ROWS,
        /** Rows of which the first has the same key as the last of the chunk before. */
        MORE_OF_A_ROW,
        /** Goes in front of the next chunk's payload. */
        PART,
        END,
        /** This and the next two are only in a prepared snapshot: see {@code ShardMerger}. */
        PAGE_MAP,
        /** A page that may share keys with any other of its shard. */
        SHARD_PAGE,
        SHARD_END,
        /** In a snapshot that is whole: the source's reclaimed map, and the key from which no record is left out. */
        RECLAIMED,
        /** Before any rows, in a snapshot that does not have every record: the ranges that it has. */
        RANGES
    }

    /** What a chunk with this number takes besides its payload. */
    public static int overheadBytes(long number) {
        return 2 + Long.BYTES + new ByteWriter().varLong(number).size() + Integer.BYTES;
    }

    public static ChunkFrame parse(byte[] bytes) {
        int end = bytes.length - Integer.BYTES;
        MalformedException.unless(end > 0, "chunk is too short");
        MalformedException.unless(
                new ByteReader(bytes, end, Integer.BYTES).fixedInt() == Checksums.of(bytes, 0, end),
                "bad chunk checksum");
        ByteReader in = new ByteReader(bytes, 0, end);
        MalformedException.unless(in.oneByte() == FORMAT, "unknown snapshot format");
        Kind kind = Kind.values()[(int) in.upTo(Kind.RANGES.ordinal())];
        return new ChunkFrame(kind, in.fixedLong(), in.varLong(), in.raw(in.remaining()));
    }

    public byte[] toBytes() {
        ByteWriter out = new ByteWriter(payload.length + 32);
        out.oneByte(FORMAT)
                .oneByte(kind.ordinal())
                .fixedLong(snapshot)
                .varLong(number)
                .raw(payload);
        return out.fixedInt(Checksums.of(out.buffer(), 0, out.size())).toBytes();
    }
}
