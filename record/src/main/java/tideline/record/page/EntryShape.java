package tideline.record.page;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.Tombstone;

/**
 * What many of a page's entries have in common. Tombstones that follow one another and differ only in their field count
 * as one entry there, with all of those fields for its names.
 */
record EntryShape(int kind, EntrySlice names) {
    static EntryShape readFrom(ByteReader in) {
        int kind = (int) in.upTo(Tombstone.KIND);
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

    List<EntrySlice> namesOfValues() {
        return isTombstone() ? List.of() : names.parts();
    }

    boolean isTombstone() {
        return kind == Tombstone.KIND;
    }
}
