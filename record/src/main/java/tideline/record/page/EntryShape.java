package tideline.record.page;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;

/**
 * What many of a page's entries have in common. Tombstones that follow one another and differ only in their field count
 * as one entry there, with all of those fields for its names.
 *
 * @param kind as it is stored, with {@link RecordVersion#HAS_AUTHOR}
 */
record EntryShape(int kind, EntrySlice names) {
    /** Heads the column of authors. It is no UTF-8, and so no field's name. */
    static final EntrySlice AUTHORS = new EntrySlice(new byte[] {2, (byte) 0xff}, 0, 2);

    static EntryShape readFrom(ByteReader in) {
        int kind = (int) in.upTo(RecordVersion.LATEST_WHOLE | RecordVersion.HAS_AUTHOR);
        MalformedException.unless(kind <= Tombstone.KIND || kind >= RecordVersion.HAS_AUTHOR, "unknown kind of entry");
        byte[] bytes = in.sized();
        EntrySlice names = new EntrySlice(bytes, 0, bytes.length);
        List<EntrySlice> parts = names.parts();
        MalformedException.unless(
                parts.stream().allMatch(EntrySlice::isLegalName)
                        && (kind == Tombstone.KIND ? !parts.isEmpty() : new HashSet<>(parts).size() == parts.size()),
                "illegal field names");
        return new EntryShape(kind, names);
    }

    void writeTo(ByteWriter out) {
        names.writeTo(out.varLong(kind).varLong(names.size()));
    }

    boolean is(int otherKind, byte[] bytes, int namesFrom, int namesTo) {
        return kind == otherKind && Arrays.equals(names.bytes(), names.from(), names.to(), bytes, namesFrom, namesTo);
    }

    /** Of the columns in which such an entry has a cell. The author comes first. */
    List<EntrySlice> headings() {
        if (isTombstone()) {
            return List.of();
        }
        return hasAuthor()
                ? Stream.concat(Stream.of(AUTHORS), names.parts().stream()).toList()
                : names.parts();
    }

    boolean hasAuthor() {
        return (kind & RecordVersion.HAS_AUTHOR) != 0;
    }

    boolean isTombstone() {
        return kind == Tombstone.KIND;
    }
}
