package tideline.store.rocks;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tideline.record.entry.EntrySource;

/** A row's value: references to any overflows, and then the entries that lie in the row itself, not necessarily reduced. */
public record StoredRow(List<OverflowRef> overflows, ByteBuffer entries) {
    static final StoredRow ABSENT = new StoredRow(List.of(), ByteBuffer.allocate(0));

    /** Takes over the buffer. */
    static StoredRow parse(ByteBuffer value) {
        List<OverflowRef> overflows = new ArrayList<>(0);
        while (value.hasRemaining() && value.get(value.position()) == OverflowRef.KIND) {
            overflows.add(OverflowRef.readFrom(value));
        }
        return new StoredRow(overflows, value.slice());
    }

    /** All of the record's entries, in the row and in its overflows. */
    public List<EntrySource> sources(byte[] key, DiskView diskView) {
        List<EntrySource> sources = new ArrayList<>(overflows.size() + 1);
        overflows.forEach(ref -> sources.add(new Overflow(diskView::chunk, key, ref)));
        if (entries.hasRemaining()) {
            sources.add(EntrySource.of(entries));
        }
        return sources;
    }

    public long overflowBytes() {
        return overflows.stream().mapToLong(OverflowRef::sizeBytes).sum();
    }
}
