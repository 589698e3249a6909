package tideline.store.prepared;

import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;

/** A stretch of one of the {@link PageFiles} that is one chunk's payload: a page, or part of one. */
record Extent(long file, long offset, int sizeBytes, int checksum, boolean endsPage) {
    static Extent readFrom(ByteReader in) {
        return new Extent(in.fixedLong(), in.varLong(), (int) in.upTo(Integer.MAX_VALUE), in.fixedInt(), in.bool());
    }

    void writeTo(ByteWriter out) {
        out.fixedLong(file)
                .varLong(offset)
                .varLong(sizeBytes)
                .fixedInt(checksum)
                .bool(endsPage);
    }
}
