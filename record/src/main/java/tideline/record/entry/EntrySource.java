package tideline.record.entry;

import java.nio.ByteBuffer;

/** A string of whole entries that can be read a stretch at a time, so that it need not be on the heap. Never changes. */
public interface EntrySource {
    long sizeBytes();

    /** At least one byte, starting at a position below the size. The caller may move the buffer, but not write to it. */
    ByteBuffer from(long position);

    /** Only for one that is known to be small. */
    default byte[] toBytes() {
        ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(sizeBytes()));
        while (all.hasRemaining()) {
            all.put(from(all.position()));
        }
        return all.array();
    }

    /** Shares the bytes. */
    static EntrySource of(byte[] bytes, int offset, int length) {
        return of(ByteBuffer.wrap(bytes, offset, length));
    }

    /** Shares the bytes that remain in a buffer. */
    static EntrySource of(ByteBuffer buffer) {
        ByteBuffer bytes = buffer.slice();
        return new EntrySource() {
            @Override
            public long sizeBytes() {
                return bytes.capacity();
            }

            @Override
            public ByteBuffer from(long position) {
                return bytes.slice((int) position, bytes.capacity() - (int) position);
            }
        };
    }
}
