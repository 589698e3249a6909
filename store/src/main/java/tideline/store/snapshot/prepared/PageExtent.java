package tideline.store.snapshot.prepared;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/** A stretch of one of the {@link PageFiles} that is one chunk's payload: a page, or part of one. */
record PageExtent(long file, long offset, int sizeBytes, int checksum, boolean endsPage) {
    static PageExtent readFrom(ByteReader in) {
        return new PageExtent(in.fixedLong(), in.varLong(), (int) in.upTo(Integer.MAX_VALUE), in.fixedInt(), in.bool());
    }

    void writeTo(ByteWriter out) {
        out.fixedLong(file)
                .varLong(offset)
                .varLong(sizeBytes)
                .fixedInt(checksum)
                .bool(endsPage);
    }
}
