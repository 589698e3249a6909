package tideline.store.rocks;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tideline.record.entry.EntrySource;

/** A row's value: references to any blobs, and then the entries that lie in the row itself, not necessarily reduced. */
public record StoredRow(List<BlobRef> blobs, ByteBuffer entries) {
    static final StoredRow ABSENT = new StoredRow(List.of(), ByteBuffer.allocate(0));

    /** Takes over the buffer. */
    static StoredRow parse(ByteBuffer value) {
        List<BlobRef> blobs = new ArrayList<>(0);
        while (value.hasRemaining() && value.get(value.position()) == BlobRef.KIND) {
            blobs.add(BlobRef.readFrom(value));
        }
        return new StoredRow(blobs, value.slice());
    }

    /** All of the record's entries, in the row and in its blobs. */
    public List<EntrySource> sources(byte[] key, DiskView diskView) {
        List<EntrySource> sources = new ArrayList<>(blobs.size() + 1);
        blobs.forEach(ref -> sources.add(new Blob(diskView::chunk, key, ref)));
        if (entries.hasRemaining()) {
            sources.add(EntrySource.of(entries));
        }
        return sources;
    }

    public long blobBytes() {
        return blobs.stream().mapToLong(BlobRef::sizeBytes).sum();
    }
}
