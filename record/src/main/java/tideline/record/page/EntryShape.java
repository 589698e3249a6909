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
import tideline.record.update.PartName;

/**
 * What many of a page's entries have in common. Tombstones that follow one another and differ only in their field count
 * as one entry there, with all of those fields for its names.
 *
 * @param kind as it is stored, with {@link RecordVersion#HAS_AUTHOR}
 * @param afterTick that of a span, and otherwise 0
 */
record EntryShape(int kind, long afterTick, EntrySlice names) {
    /** Heads the column of authors. It is not UTF-8, and so is no field's name. */
    static final EntrySlice AUTHORS = new EntrySlice(new byte[] {2, (byte) 0xff}, 0, 2);

    /** Added to the kind if a name is a part's, so that release 0.4.0 refuses what it would show as fields. */
    private static final int HAS_PARTS = 16;

    static EntryShape readFrom(ByteReader in) {
        int kind = (int) in.upTo(Byte.MAX_VALUE) & ~HAS_PARTS;
        MalformedException.unless(
                RecordVersion.isKind(kind & ~RecordVersion.HAS_AUTHOR) || Tombstone.isKind(kind),
                "unknown kind of entry");
        long afterTick = kind == Tombstone.SPAN_KIND ? in.upTo(ByteReader.MAX_TICK) : 0;
        byte[] bytes = in.sized();
        EntrySlice names = new EntrySlice(bytes, 0, bytes.length);
        List<EntrySlice> parts = names.parts();
        MalformedException.unless(
                parts.stream().allMatch(EntrySlice::isLegalName)
                        && (afterTick == 0 || parts.stream().noneMatch(EntrySlice::isNone))
                        && (Tombstone.isKind(kind) ? !parts.isEmpty() : new HashSet<>(parts).size() == parts.size()),
                "illegal field names");
        return new EntryShape(kind, afterTick, names);
    }

    void writeTo(ByteWriter out) {
        out.varLong(partNames().isEmpty() ? kind : kind | HAS_PARTS);
        if (kind == Tombstone.SPAN_KIND) {
            out.varLong(afterTick);
        }
        names.writeTo(out.varLong(names.size()));
    }

    boolean is(int otherKind, long otherAfterTick, byte[] bytes, int namesFrom, int namesTo) {
        return kind == otherKind
                && afterTick == otherAfterTick
                && Arrays.equals(names.bytes(), names.from(), names.to(), bytes, namesFrom, namesTo);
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

    /** Those of its names that belong to counters and sets. */
    List<String> partNames() {
        return names.parts().stream()
                .filter(name -> PartName.parse(name) != null)
                .map(EntrySlice::text)
                .toList();
    }

    boolean hasAuthor() {
        return (kind & RecordVersion.HAS_AUTHOR) != 0;
    }

    boolean isTombstone() {
        return Tombstone.isKind(kind);
    }
}
