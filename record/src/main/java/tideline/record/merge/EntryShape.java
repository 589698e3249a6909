package tideline.record.merge;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.MalformedException;

/**
 * What many of a page's entries have in common. Removals that follow one another and differ only in their field count
 * as one entry there, with all of those fields for its names.
 */
record EntryShape(int kind, Slice names) {
    static EntryShape readFrom(ByteReader in) {
        int kind = (int) in.upTo(Removal.KIND);
        byte[] bytes = in.sized();
        Slice names = new Slice(bytes, 0, bytes.length);
        List<Slice> parts = names.parts();
        MalformedException.unless(
                parts.stream().allMatch(Slice::isLegalName)
                        && (kind == Removal.KIND ? !parts.isEmpty() : new HashSet<>(parts).size() == parts.size()),
                "illegal field names");
        return new EntryShape(kind, names);
    }

    void writeTo(ByteWriter out) {
        names.writeTo(out.varLong(kind).varLong(names.size()));
    }

    boolean is(int otherKind, byte[] bytes, int namesFrom, int namesTo) {
        return kind == otherKind && Arrays.equals(names.bytes(), names.from(), names.to(), bytes, namesFrom, namesTo);
    }

    List<Slice> namesOfValues() {
        return isRemoval() ? List.of() : names.parts();
    }

    boolean isRemoval() {
        return kind == Removal.KIND;
    }
}
