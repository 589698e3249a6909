package tideline.store.rocks;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tideline.record.entry.EntrySource;
import tideline.store.api.StoreDamagedException;

/** Reads an overflow a chunk at a time, for as long as somebody retains the disk view. */
final class Overflow implements EntrySource {
    /** Gives the value of a chunk's key, or null. */
    interface Chunks {
        byte @Nullable [] get(byte[] key);
    }

    private final Chunks chunks;
    private final byte[] recordKey;
    private final OverflowRef ref;

    Overflow(Chunks chunks, byte[] recordKey, OverflowRef ref) {
        this.chunks = chunks;
        this.recordKey = recordKey;
        this.ref = ref;
    }

    @Override
    public long sizeBytes() {
        return ref.sizeBytes();
    }

    @Override
    public ByteBuffer from(long position) {
        byte[] chunk = chunks.get(OverflowRef.chunkKey(recordKey, ref.id(), position / OverflowRef.CHUNK_BYTES));
        int offset = (int) (position % OverflowRef.CHUNK_BYTES);
        if (chunk == null || offset >= chunk.length) {
            throw new StoreDamagedException("the store is damaged: part of a large record is missing");
        }
        return ByteBuffer.wrap(chunk, offset, chunk.length - offset);
    }
}
