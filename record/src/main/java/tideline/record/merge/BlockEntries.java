package tideline.record.merge;

import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.record.block.DecodedBlock;
import tideline.record.block.WriteShape;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;

/** Does what {@link Entries#append} does, for the rows of a block, without making an object of each. */
public final class BlockEntries {
    private final DecodedBlock decoded;
    private final List<Layout> layouts;

    /** What the versions of one shape share, provided that they set every field they name. */
    record Layout(int storedKind, int fields, byte[] names) {
        static Layout of(WriteShape shape) {
            ByteWriter names = new ByteWriter();
            shape.names().forEach(name -> EntrySlice.of(name).writeTo(names));
            return new Layout(
                    Entries.kindOf(shape.op(), shape.merge(), shape.isSparing())
                            | (shape.hasAuthor() ? RecordVersion.HAS_AUTHOR : 0),
                    shape.names().size(),
                    names.toBytes());
        }

        boolean hasAuthor() {
            return (storedKind & RecordVersion.HAS_AUTHOR) != 0;
        }

        boolean isLatestPatch() {
            return (storedKind & ~RecordVersion.HAS_AUTHOR) == RecordVersion.LATEST;
        }
    }

    public BlockEntries(DecodedBlock decoded) {
        this.decoded = decoded;
        this.layouts = decoded.shapes().stream().map(Layout::of).toList();
    }

    public void append(int row, ByteWriter out) {
        Layout layout = layouts.get(decoded.shapeIndex(row));
        int valuesSize = valuesSize(row, layout.fields());
        if (valuesSize == 0) {
            Entries.append(decoded.write(row), out);
            return;
        }
        long clock = decoded.clock(row);
        long tick = decoded.tick(row);
        RecordVersion.writeHead(
                layout.storedKind(), decoded.stamp(row), clock, tick, layout.names().length, valuesSize, out);
        if (layout.hasAuthor()) {
            EntrySlice.write(decoded.text(), decoded.authorOffset(row), decoded.authorLength(row), out);
        }
        out.raw(layout.names());
        for (int field = 0; field < layout.fields(); field++) {
            EntrySlice.write(decoded.text(), decoded.valueOffset(row, field), decoded.valueLength(row, field), out);
        }
        Entries.appendTombstones(clock, tick, decoded.replaced(row), out);
    }

    /** 0 for the less common write that removes a field or has none. */
    private int valuesSize(int row, int fields) {
        int size = 0;
        for (int field = 0; field < fields; field++) {
            int length = decoded.valueLength(row, field);
            if (length == 0) {
                return 0;
            }
            size += EntrySlice.sizeOf(length);
        }
        return size;
    }
}
