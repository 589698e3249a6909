package tideline.record.merge;

import java.util.Arrays;
import java.util.List;
import tideline.clock.ByteWriter;

/**
 * A few of a record's fields, which picks out the entries that bear on them. Those merge by the usual rules, and then
 * show the same values in these fields as the whole record does. Thread-safe.
 *
 * <p>The fields are numbered by their places in a list, and a set of places is a bit mask. A field may have several.
 */
public final class FieldSubset {
    public static final int MAX_PLACES = Byte.SIZE;

    private final byte[][] names;

    public FieldSubset(List<String> fields) {
        if (fields.size() > MAX_PLACES) {
            throw new IllegalArgumentException(fields.size() + " fields are too many");
        }
        names = fields.stream().map(field -> Slice.of(field).copy().bytes()).toArray(byte[][]::new);
    }

    /** Appends what a string of entries says about these fields. */
    public void appendEntries(byte[] bytes, int offset, int length, ByteWriter out) {
        for (EntryScanner entry = new EntryScanner(bytes, offset, length); entry.next(); ) {
            if (!entry.isRemoval()) {
                appendVersion(entry, out);
            } else if (placesRemovedBy(bytes, entry.namesFrom, entry.end) != 0) {
                out.raw(bytes, entry.from, entry.end - entry.from);
            }
        }
    }

    /** The same for a large record, in one pass. Gives up, and returns false, once the output exceeds the limit. */
    public boolean appendEntries(LargeRecord record, int maxBytes, ByteWriter out) {
        EntryStream entries = record.entries();
        for (Entry entry = entries.next(); entry != null && out.size() <= maxBytes; entry = entries.next()) {
            switch (entry) {
                case Version head -> appendVersion(head, entries, out);
                case Removal removal -> {
                    Slice field = removal.field();
                    if (placesRemovedBy(field.bytes(), field.from(), field.to()) != 0) {
                        removal.writeTo(out);
                    }
                }
            }
        }
        return out.size() <= maxBytes;
    }

    int size() {
        return names.length;
    }

    /** The places of the field whose name is the {@link Slice} that lies here. */
    int placesOf(byte[] bytes, int from, int to) {
        int places = 0;
        for (int place = 0; place < names.length; place++) {
            byte[] name = names[place];
            if (name.length == to - from
                    && name[name.length - 1] == bytes[to - 1]
                    && Arrays.equals(name, 0, name.length, bytes, from, to)) {
                places |= 1 << place;
            }
        }
        return places;
    }

    /** As {@link #placesOf}, for a removal's field, where none stands for all. */
    int placesRemovedBy(byte[] bytes, int from, int to) {
        return bytes[from] == 0 ? (1 << names.length) - 1 : placesOf(bytes, from, to);
    }

    private void appendVersion(EntryScanner entry, ByteWriter out) {
        byte[] bytes = entry.bytes;
        int[] kept = new int[4 * MAX_PLACES];
        int count = 0;
        int namesSize = 0;
        int valuesSize = 0;
        for (int name = entry.namesFrom, value = entry.valuesFrom; name < entry.valuesFrom; ) {
            int nameEnd = Slice.endOf(bytes, name);
            int valueEnd = Slice.endOf(bytes, value);
            if (placesOf(bytes, name, nameEnd) != 0) {
                kept[count++] = name;
                kept[count++] = nameEnd - name;
                kept[count++] = value;
                kept[count++] = valueEnd - value;
                namesSize += nameEnd - name;
                valuesSize += valueEnd - value;
            }
            name = nameEnd;
            value = valueEnd;
        }
        if (count > 0 || entry.kind == Version.LATEST_WHOLE) {
            Version.writeHead(entry.kind, entry.stamp, entry.clock, entry.tick, namesSize, valuesSize, out);
            for (int i = 0; i < count; i += 4) {
                out.raw(bytes, kept[i], kept[i + 1]);
            }
            for (int i = 2; i < count; i += 4) {
                out.raw(bytes, kept[i], kept[i + 1]);
            }
        }
    }

    private void appendVersion(Version head, EntryStream values, ByteWriter out) {
        ByteWriter keptNames = new ByteWriter();
        ByteWriter keptValues = new ByteWriter();
        byte[] all = head.names().bytes();
        for (int from = head.names().from(), to; from < head.names().to(); from = to) {
            to = Slice.endOf(all, from);
            if (placesOf(all, from, to) == 0) {
                values.skipValue();
            } else {
                keptNames.raw(all, from, to - from);
                values.readValue().writeTo(keptValues);
            }
        }
        if (keptNames.size() > 0 || head.kind() == Version.LATEST_WHOLE) {
            head.with(
                            new Slice(keptNames.buffer(), 0, keptNames.size()),
                            new Slice(keptValues.buffer(), 0, keptValues.size()))
                    .writeTo(out);
        }
    }
}
