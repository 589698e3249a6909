package tideline.record.large;

import org.jspecify.annotations.Nullable;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.EntrySource;
import tideline.record.entry.RecordVersion;
import tideline.record.update.FieldValue;

/**
 * One field of a version in a {@link LargeRecord}, with the place of its value instead of the value.
 *
 * @param head the version, without its names and values
 * @param number as the {@link EntryStream} counts
 * @param size of the value, or -1 for none
 * @param kept the value itself, if it is short
 */
public record StoredCell(
        RecordVersion head,
        long versionNumber,
        long number,
        EntrySource source,
        long position,
        int size,
        byte @Nullable [] kept)
        implements FieldValue {
    private static final int OBJECT_BYTES = 112;
    private static final int SLICE_BYTES = 56;

    /** It must have a value. */
    @Override
    public byte[] json() {
        return kept == null ? readWith(new SourceReader(source)) : kept;
    }

    byte[] readWith(SourceReader reader) {
        reader.seek(position);
        return reader.raw(size);
    }

    boolean hasValue() {
        return size >= 0;
    }

    StoredCell blanked() {
        return new StoredCell(head, versionNumber, number, source, position, -1, null);
    }

    /** A version of this cell alone. The merge rules ask only whether it has a value, so any will do. */
    RecordVersion asVersion(EntrySlice name) {
        return head.with(name, hasValue() ? RecordVersion.EXISTS : EntrySlice.NONE);
    }

    int heapBytes() {
        int authorBytes =
                head.author().isNone() ? 0 : SLICE_BYTES + head.author().size();
        return OBJECT_BYTES + authorBytes + (kept == null ? 0 : kept.length);
    }
}
