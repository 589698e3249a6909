package tideline.record.projection;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;
import tideline.record.large.EntryStream;
import tideline.record.large.LargeRecord;
import tideline.record.update.PartName;

/**
 * A few of a record's fields, which picks out the entries that bear on them. Those merge by the usual rules, and then
 * show the same values in these fields as the whole record does. Thread-safe.
 *
 * <p>The fields are numbered by their places in a list, and a set of places is a bit mask. A field may have several.
 */
public final class FieldProjection {
    public static final int MAX_PLACES = Byte.SIZE;

    private static final int MAX_REMEMBERED_BYTES = 4 << 10;

    /**
     * What a version's list of names comes to.
     *
     * @param places of each name in turn, as far as the last that has any
     * @param hasParts whether any that has a place is a part of a counter or a set
     */
    record Layout(byte[] names, byte[] places, byte[] keptNames, boolean hasParts) {}

    private final byte[][] names;

    /** Threads may race on it, since a layout never changes. */
    private final @Nullable Layout[] recent = new Layout[64];

    public FieldProjection(List<String> fields) {
        if (fields.size() > MAX_PLACES) {
            throw new IllegalArgumentException(fields.size() + " fields are too many");
        }
        names = fields.stream()
                .map(field -> EntrySlice.of(field).copy().bytes())
                .toArray(byte[][]::new);
    }

    /** Appends what a string of entries says about these fields. */
    public void appendEntries(byte[] bytes, int offset, int length, ByteWriter out) {
        for (EntryScanner entry = new EntryScanner(bytes, offset, length); entry.next(); ) {
            if (!entry.isTombstone()) {
                appendVersion(entry, out);
            } else if (placesRemovedBy(bytes, entry.namesFrom, entry.end) != 0) {
                out.raw(bytes, entry.from, entry.end - entry.from);
            }
        }
    }

    /** The same for a large record, in one pass. Gives up, and returns false, once the output exceeds the limit. */
    public boolean appendEntries(StoredRecord record, int maxBytes, ByteWriter out) {
        EntryStream entries = LargeRecord.of(record).entries();
        for (RecordEntry entry = entries.next(); entry != null && out.size() <= maxBytes; entry = entries.next()) {
            switch (entry) {
                case RecordVersion head -> appendVersion(head, entries, out);
                case Tombstone tombstone -> {
                    EntrySlice field = tombstone.field();
                    if (placesRemovedBy(field.bytes(), field.from(), field.to()) != 0) {
                        tombstone.writeTo(out);
                    }
                }
            }
        }
        return out.size() <= maxBytes;
    }

    int size() {
        return names.length;
    }

    /** The places of the field whose name is the {@link EntrySlice} that lies here. A part has its field's. */
    private int placesOf(byte[] bytes, int from, int to) {
        if (partAt(bytes, from, to) instanceof PartName part) {
            return placesOf(part.field());
        }
        int places = 0;
        for (int place = 0; place < names.length; place++) {
            byte[] name = names[place];
            if (Arrays.equals(name, 0, name.length, bytes, from, to)) {
                places |= 1 << place;
            }
        }
        return places;
    }

    int placesOf(String field) {
        EntrySlice name = EntrySlice.of(field);
        return placesOf(name.bytes(), name.from(), name.to());
    }

    static @Nullable PartName partAt(byte[] bytes, int from, int to) {
        return PartName.parse(new EntrySlice(bytes, from, to));
    }

    /** As {@link #placesOf}, for a tombstone's field, where none stands for all. */
    int placesRemovedBy(byte[] bytes, int from, int to) {
        return bytes[from] == 0 ? (1 << names.length) - 1 : placesOf(bytes, from, to);
    }

    /** Most versions have one of a few lists of names, so what each list comes to is remembered. */
    Layout layoutOf(EntryScanner version) {
        byte[] bytes = version.bytes;
        int from = version.namesFrom;
        int to = version.valuesFrom;
        int slot = (31 * (to - from) + bytes[to - 1]) & (recent.length - 1);
        if (recent[slot] instanceof Layout known
                && Arrays.equals(known.names, 0, known.names.length, bytes, from, to)) {
            return known;
        }
        ByteWriter places = new ByteWriter();
        ByteWriter keptNames = new ByteWriter();
        int throughLastKept = 0;
        boolean hasParts = false;
        for (int name = from, end; name < to; name = end) {
            end = EntrySlice.endOf(bytes, name);
            int own = placesOf(bytes, name, end);
            places.oneByte(own);
            if (own != 0) {
                keptNames.raw(bytes, name, end - name);
                throughLastKept = places.size();
                hasParts |= partAt(bytes, name, end) != null;
            }
        }
        places.truncate(throughLastKept);
        var layout = new Layout(Arrays.copyOfRange(bytes, from, to), places.toBytes(), keptNames.toBytes(), hasParts);
        if (to - from <= MAX_REMEMBERED_BYTES) {
            recent[slot] = layout;
        }
        return layout;
    }

    private void appendVersion(EntryScanner entry, ByteWriter out) {
        byte[] bytes = entry.bytes;
        Layout layout = layoutOf(entry);
        if (layout.keptNames.length == layout.names.length) {
            out.raw(bytes, entry.from, entry.end - entry.from);
        } else if (layout.keptNames.length > 0 || entry.kind == RecordVersion.LATEST_WHOLE) {
            int valuesSize = 0;
            for (int i = 0, value = entry.valuesFrom, end; i < layout.places.length; i++, value = end) {
                end = EntrySlice.endOf(bytes, value);
                valuesSize += layout.places[i] == 0 ? 0 : end - value;
            }
            RecordVersion.writeHead(
                    bytes[entry.from], entry.stamp, entry.clock, entry.tick, layout.keptNames.length, valuesSize, out);
            out.raw(bytes, entry.authorFrom, entry.namesFrom - entry.authorFrom);
            out.raw(layout.keptNames);
            for (int i = 0, value = entry.valuesFrom, end; i < layout.places.length; i++, value = end) {
                end = EntrySlice.endOf(bytes, value);
                if (layout.places[i] != 0) {
                    out.raw(bytes, value, end - value);
                }
            }
        }
    }

    private void appendVersion(RecordVersion head, EntryStream values, ByteWriter out) {
        ByteWriter keptNames = new ByteWriter();
        ByteWriter keptValues = new ByteWriter();
        byte[] all = head.names().bytes();
        for (int from = head.names().from(), to; from < head.names().to(); from = to) {
            to = EntrySlice.endOf(all, from);
            if (placesOf(all, from, to) == 0) {
                values.skipValue();
            } else {
                keptNames.raw(all, from, to - from);
                values.readValue().writeTo(keptValues);
            }
        }
        if (keptNames.size() > 0 || head.kind() == RecordVersion.LATEST_WHOLE) {
            head.with(
                            new EntrySlice(keptNames.buffer(), 0, keptNames.size()),
                            new EntrySlice(keptValues.buffer(), 0, keptValues.size()))
                    .writeTo(out);
        }
    }
}
