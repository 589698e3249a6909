package tideline.store.row;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.EntrySource;
import tideline.record.entry.StoredRecord;
import tideline.record.large.LargeRecord;
import tideline.record.merge.Entries;
import tideline.record.merge.RecordState;

/**
 * One record's entries, gathered from runs and files. They are copied together, and reduced along the way, for as long
 * as that keeps them small. The rest stay where they are, and make a {@link LargeRecord}.
 */
public final class OperandList {
    private static final int MAX_BYTES = StoredRecord.LARGE_BYTES;

    private final List<EntrySource> uncopied = new ArrayList<>(0);
    private ByteWriter entries = new ByteWriter(256);
    private @Nullable ByteWriter scratch;

    public void add(EntrySource source) {
        if (hasRoomFor(source.sizeBytes())) {
            for (long position = 0; position < source.sizeBytes(); ) {
                ByteBuffer stretch = source.from(position);
                position += stretch.remaining();
                entries.raw(stretch);
            }
        } else {
            uncopied.add(source);
        }
    }

    /** Not necessarily reduced. */
    public StoredRecord toRecord() {
        return large() instanceof StoredRecord large ? large : new RecordState(entries.toBytes());
    }

    /** Null if {@link #appendTo} and {@link #reduceTo} can give all the entries. */
    public @Nullable StoredRecord large() {
        if (uncopied.isEmpty() && (entries.size() <= MAX_BYTES || reducesToFit())) {
            return null;
        }
        List<EntrySource> all = new ArrayList<>(uncopied);
        if (entries.size() > 0) {
            all.add(EntrySource.of(entries.toBytes(), 0, entries.size()));
        }
        return new LargeRecord(all);
    }

    public void appendTo(ByteWriter out) {
        out.raw(entries.buffer(), 0, entries.size());
    }

    public void clear() {
        entries.clear();
        uncopied.clear();
    }

    void add(RowCursor row) {
        if (!row.isInline()) {
            row.state().sources().forEach(this::add);
        } else if (hasRoomFor(row.stateSize())) {
            entries.raw(row.bytes(), row.stateFrom(), row.stateSize());
        } else {
            uncopied.add(row.lastingState());
        }
    }

    /** A buffer for whoever fills this list, which has no use for it itself. */
    ByteWriter scratch() {
        if (scratch == null) {
            scratch = new ByteWriter(256);
        }
        return scratch;
    }

    /** @param lasting the same entries, in a form that takes no memory */
    void add(ByteWriter unpacked, EntrySource lasting) {
        if (hasRoomFor(unpacked.size())) {
            entries.raw(unpacked.buffer(), 0, unpacked.size());
        } else {
            uncopied.add(lasting);
        }
    }

    /** For bytes that are not too many. */
    void start(byte[] bytes, int offset, int length) {
        entries.raw(bytes, offset, length);
    }

    void reduceTo(ByteWriter out) {
        Entries.reduce(entries.buffer(), 0, entries.size(), out);
    }

    private boolean hasRoomFor(long bytes) {
        return bytes <= MAX_BYTES && uncopied.isEmpty() && (entries.size() < 2 * MAX_BYTES || reducesToFit());
    }

    private boolean reducesToFit() {
        ByteWriter reduced = new ByteWriter();
        reduceTo(reduced);
        entries = reduced;
        return reduced.size() <= MAX_BYTES;
    }
}
